package load

import (
	"context"
	"crypto"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// maxEnqueueBatch keeps a backlog from holding up the outbox's loop.
const maxEnqueueBatch = 16_384

// syncInterval separates a bank's fsyncs. Unlike real banks, all share one disk, and often with the nodes (journal/submit-cost.md).
const syncInterval = 500 * time.Millisecond

type numberedRow struct {
	traffic.Row
	number uint64
}

// entry is a row without a final result. Times are relative to the run's start.
type entry struct {
	offset       time.Duration // The intended submit time.
	includedAt   time.Duration
	includedSlot uint64
	phase        traffic.Phase

	isSigned, isSubmitted, isAcknowledged, isIncluded bool
}

// bank is one member. It pays through its own outbox, pool and event stream, as a real bank does.
type bank struct {
	*runState
	member       uint64
	nodes        *sdk.Pool
	indexByNode  map[*sdk.Client]int
	outbox       *outbox.Outbox
	rows         *queue[numberedRow]
	statusEvents *queue[statusEvent]
	// hasUnsyncedRows is set by enqueueRows for syncOutbox.
	hasUnsyncedRows atomic.Bool

	mutex         sync.Mutex       // Guards the fields below.
	entries       map[uint64]entry // By row.
	uncheckedRows []statusEvent
	// forkedSenders have had a transfer of protocol version 2 replaced by one with a writer, so that two chains compete.
	forkedSenders map[uint64]bool
	// hasUpgraded is set by the first transfer with a writer on a chain that began before version 3. A node that lags refuses those.
	hasUpgraded bool
}

// accountKeys implements sdk.Keys.
type accountKeys struct{ *runState }

func (k accountKeys) GetKey(account uint64, _ types.EdKey) (crypto.Signer, error) {
	return k.GetAccountKey(account), nil
}

func (r *runState) newPool(nodes []Node, onFailover func(previous, next *sdk.Client, cause error)) (*sdk.Pool, error) {
	clients := make([]*sdk.Client, len(nodes))
	for position, node := range nodes {
		clients[position] = node.API
	}
	// One operator runs every node of a test network.
	return sdk.NewPoolFromClients(clients, sdk.Options{GenesisRoot: r.Chain.GenesisRoot, Verifier: r.Verifier, OwnNodeCount: len(clients), OnFailover: onFailover})
}

func (r *runState) openBank(member uint64, directory string) (b *bank, err error) {
	b = &bank{runState: r, member: member, indexByNode: map[*sdk.Client]int{}, rows: newQueue[numberedRow](),
		statusEvents: newQueue[statusEvent](), entries: map[uint64]entry{}}
	b.forkedSenders = map[uint64]bool{}
	for _, node := range r.BankNodes[member] {
		b.indexByNode[node.API] = node.Index
	}
	b.nodes, err = r.newPool(r.BankNodes[member], b.handleFailover)
	if err != nil {
		return nil, err
	}
	b.outbox, err = outbox.Open(filepath.Join(directory, fmt.Sprintf("member-%d.outbox", member)), outbox.Options{
		Config: r.Chain.Config, Nodes: b.nodes, Keys: accountKeys{r}, DeliverAll: true, OnStatus: b.handleStatus,
		Testing: outbox.Testing{
			OnSigned: b.handleSigned, OnExchange: b.handleExchange, InitialState: r.Initial.State, InitialMember: member,
			DisableResubmission: r.DisableResubmission, AllowZeroAmounts: true,
		},
	})
	return b, err
}

// enqueueRows is apart from the dispatcher, which must never block: the load is open-loop.
func (b *bank) enqueueRows(ctx context.Context) {
	for rows := range b.rows.takeBatches(ctx) {
		for batch := range slices.Chunk(rows, maxEnqueueBatch) {
			err := b.outbox.StartSubmit(ctx, b.addEntries(batch))
			if err != nil && ctx.Err() == nil {
				b.addProblem(fmt.Errorf("the outbox of member=%d refused rows from row=%d: %w", b.member, batch[0].number, err))
				b.stop() // Those rows can get no result, so the run has failed.
			}
			b.hasUnsyncedRows.Store(true)
		}
	}
}

// syncOutbox is apart from enqueueRows, so that no row waits for the fsync of earlier ones.
func (b *bank) syncOutbox(ctx context.Context) {
	for sdk.Sleep(ctx, syncInterval) == nil {
		if !b.hasUnsyncedRows.Swap(false) {
			continue
		}
		if err := b.outbox.Sync(ctx); err != nil && ctx.Err() == nil {
			b.addProblem(fmt.Errorf("sync the outbox of member=%d: %w", b.member, err))
			b.stop()
		}
	}
}

func (b *bank) addEntries(rows []numberedRow) []outbox.Payment {
	payments := make([]outbox.Payment, len(rows))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, row := range rows {
		payments[index] = outbox.Payment{UETR: newUETR(row.number), Sender: row.Sender, Recipient: row.Recipient, Amount: row.Amount, ExpirySlot: b.ExpirySlot}
		b.entries[row.number] = entry{offset: row.Offset, phase: row.Phase}
	}
	return payments
}

func (b *bank) handleFailover(previous, next *sdk.Client, cause error) {
	b.statistics.applyChange(func(s *statistics) { s.report.FailoverCount++ })
	if b.Hooks.OnFailover != nil {
		b.Hooks.OnFailover(Failover{Time: time.Now(), Member: b.member, FromNode: b.indexByNode[previous], ToNode: b.indexByNode[next], Cause: cause})
	}
}
