package outbox

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"os"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// WriteSnapshot lets a test reach the index on disk with a few payments.
func (o *Outbox) WriteSnapshot() error {
	var synced <-chan struct{}
	err := o.executeCommand(o.ctx, func() error {
		synced = o.requestSync()
		return o.store.WriteSnapshot()
	})
	if err == nil {
		<-synced
	}
	return err
}

// EnqueueUnchecked queues payment without comparing it with the records.
func (o *Outbox) EnqueueUnchecked(payment Payment) error {
	return o.updateState(o.ctx, func() { o.store.PutPayments(1, slices.Values([]storage.Payment{storage.Payment(payment)})) })
}

// FillBranchCache gives the head maxBranchLength unfinalized ancestors in the cache. Real blocks would take minutes to build.
func (o *Outbox) FillBranchCache() error {
	return o.updateState(o.ctx, func() {
		view := *o.head.branch[len(o.head.branch)-1]
		var branch []*blockView
		for index := range maxBranchLength + 1 {
			view.parentRoot = types.Root{1, byte(index), byte(index >> 8)}
			branch = append(branch, new(view))
			view.id = &sdk.BlockID{Position: view.id.Position, Root: view.parentRoot}
		}
		slices.Reverse(branch)
		o.outgoing.views.setViews(branch)
	})
}

// EvictIdleSigners does what maxIdleSigners further senders would cause.
func (o *Outbox) EvictIdleSigners() error {
	return o.updateState(o.ctx, func() { o.supervisor.sequencer.evictIdleSigners(0) })
}

// DeriveClaimUETR is deriveClaimUETR.
func (p Payment) DeriveClaimUETR() UETR { return p.deriveClaimUETR() }

// emptyQueue forgets every payment.
type emptyQueue struct{}

func (emptyQueue) ApplyPayment(storage.Payment)   {}
func (emptyQueue) ApplyStamp(UETR, storage.Stamp) {}
func (emptyQueue) ApplyCancellation(UETR)         {}
func (emptyQueue) ApplyRemoval(UETR)              {}
func (emptyQueue) ApplyRecord(*storage.Record)    {}
func (emptyQueue) CountPayments() int             { return 0 }
func (emptyQueue) ListPayments() iter.Seq[storage.QueuedPayment] {
	return func(func(storage.QueuedPayment) bool) {}
}

// DropQueue leaves the file at path as version 0.2.0 did: its last snapshot lacks the queue, and a synced frame follows it.
func DropQueue(path string, genesisRoot types.Root) error {
	store, err := storage.Open(path, genesisRoot, emptyQueue{})
	if err != nil {
		return err
	}
	err = errors.Join(store.Lock(), store.Begin(), store.WriteSnapshot())
	store.PutMetadata(storage.Metadata{})
	err = errors.Join(err, store.Commit(), store.PublishSync(store.GetSyncPoint()), store.GetFile().Close())
	content, readError := os.ReadFile(path)
	if err != nil || readError != nil {
		return errors.Join(err, readError)
	}
	const isQueueCompleteOffset, checksumOffset = 88, 508
	content[isQueueCompleteOffset] = 0
	binary.LittleEndian.PutUint32(content[checksumOffset:], crc32.Checksum(content[:checksumOffset], crc32.MakeTable(crc32.Castagnoli)))
	return os.WriteFile(path, content, 0o600)
}

// ReadAccountHistory is what follows a node's report that sender is ahead of the file.
func (o *Outbox) ReadAccountHistory(sender uint64) error {
	return o.outgoing.readAccountHistory(o.ctx, sender)
}
