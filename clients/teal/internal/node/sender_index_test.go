package node

import (
	"database/sql"
	"errors"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// newDamagedIndexFixture returns a ready node with earliestSlot, and the only transfer of its chain. The node
// has that transfer's block, and reported status for it before one bit of its row in the sender index was flipped.
func newDamagedIndexFixture(t *testing.T, earliestSlot uint64, status pool.Status) (*fixture, types.Transfers) {
	const flushBlockCount = 128 // With fewer blocks, FlushIndex keeps the rows in memory.
	f := newFixture(t, flushBlockCount+4)
	importCertified := func(transfers types.Transfers) {
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{Certificates: f.builder.CertifyBlock()}, transfers)))
	}
	for range flushBlockCount - 3 {
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
	}
	importCertified(nil)
	importCertified(nil)
	transfers := types.Transfers(f.builder.SignTransfer(types.Transfer{ExpirySlot: types.MaxSlot})[:])
	importCertified(transfers)
	if status == pool.StatusFinal {
		importCertified(nil)
		importCertified(nil)
	}
	testchain.Check(t, errors.Join(f.store.FlushIndex(), f.store.SyncCheckpointStates(), f.store.Prune(types.NewPlainPosition(earliestSlot))))
	f.restartNode(t)
	f.becomeReady()
	answers, err := f.getStatuses(t, transfers)
	testchain.Check(t, err)
	if slot := f.store.GetEarliestSlot(); slot != earliestSlot || answers[0].Status != status {
		t.Fatalf("undamaged store: earliest_slot=%d and answer=%+v, expected %d and status=%v", slot, answers[0], earliestSlot, status)
	}

	testchain.Check(t, f.Close())
	database, err := sql.Open("sqlite3", filepath.Join(f.Options.DataDirectory, "chain.sqlite"))
	testchain.Check(t, err)
	_, err = database.ExecContext(t.Context(), "UPDATE senders SET sender = 1 WHERE sender = 0")
	testchain.Check(t, errors.Join(err, database.Close()))
	testchain.Check(t, f.openNode(t, f.Options))
	f.becomeReady()
	return f, transfers
}

func (f *fixture) getStatuses(t *testing.T, transfers types.Transfers) ([]pool.Answer, error) {
	return f.Transfers.GetStatuses(t.Context(), pool.NewBatch(f.Network, transfers).GetIDs())
}

func TestDamagedSenderIndexRowIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		earliestSlot uint64
		status       pool.Status
	}{
		"finalized with complete history": {0, pool.StatusFinal},
		"finalized with pruned history":   {8, pool.StatusFinal},
		"unfinalized with pruned history": {8, pool.StatusIncluded},
	} {
		t.Run(name, func(t *testing.T) {
			f, transfers := newDamagedIndexFixture(t, test.earliestSlot, test.status)
			if answers, err := f.getStatuses(t, transfers); !errors.Is(err, durable.ErrDamaged) {
				t.Fatalf("status query: answers=%+v and error=%v, expected %v", answers, err, durable.ErrDamaged)
			}
			if answers, err := f.Transfers.SubmitTransfers(t.Context(), transfers); !errors.Is(err, durable.ErrDamaged) {
				t.Errorf("submission: answers=%+v and error=%v, expected %v", answers, err, durable.ErrDamaged)
			}
		})
	}
}

func TestPrunedTransferIsUnavailableAndNotDamage(t *testing.T) {
	f := newFixture(t, 1)
	testchain.Check(t, f.store.SetRetainEpochs(2))
	transfers := types.Transfers(f.builder.SignTransfer(types.Transfer{ExpirySlot: types.MaxSlot})[:])
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, transfers)))
	f.importBlocks(t, 50, true)
	f.becomeReady()
	answers, err := f.getStatuses(t, transfers)
	if err != nil || types.GetCode(answers[0].Err) != types.CodeHistoryUnavailable {
		t.Errorf("answers=%+v and error=%v, expected code=%s", answers, err, types.CodeHistoryUnavailable)
	}
}

func TestDamagedSenderIndexRowIsReportedIfTheHeadChangesDuringTheSearch(t *testing.T) {
	f, transfers := newDamagedIndexFixture(t, 8, pool.StatusIncluded)
	search := &inclusionSearch{ids: pool.NewBatch(f.Network, transfers).GetIDs()}
	f.Chain.withLock(func() { search.startSearch(f.Chain) })
	testchain.Check(t, search.readBlocks(t.Context(), f.Transfers.missVerifier))
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
	var err error
	f.Chain.withLock(func() { _, err = search.finishSearch(f.Chain) })
	if !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("error=%v, expected %v", err, durable.ErrDamaged)
	}
}
