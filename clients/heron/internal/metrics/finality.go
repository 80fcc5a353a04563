package metrics

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxTimedRuns bounds the memory in a stall, at about 100 bytes each. Transfers beyond it are not timed.
const maxTimedRuns = 1 << 17

// FinalityRecorder derives the metrics of finalized segments and transfers. It is safe for concurrent use.
type FinalityRecorder struct {
	chain                         *chain.Chain
	slotSegments, transferSeconds prometheus.Histogram
	viewChanges, fullSlots        prometheus.Counter

	// finalized is the last block that FollowChain has counted, and open describes its slot until that is closed.
	finalized *store.Entry
	open      slotTotals

	// mutex guards the fields below.
	mutex sync.Mutex
	// pending holds each sender's unfinalized runs, by ascending nonce.
	pending  map[uint64][]timedRun
	runCount int
}

type slotTotals struct{ slot, segmentCount, transferCount uint64 }

// timedRun is consecutive transfers of one sender that were accepted together.
type timedRun struct {
	firstNonce, endNonce uint64
	acceptedAt           time.Duration
}

// NewFinalityRecorder counts what c finalizes from now on.
func (m *Metrics) NewFinalityRecorder(c *chain.Chain) *FinalityRecorder {
	factory := promauto.With(m.registry)
	return &FinalityRecorder{
		chain: c, finalized: c.GetView().Finalized, pending: map[uint64][]timedRun{},
		slotSegments: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_slot_segments", Help: "Segments of each closed slot that has a block.", Buckets: []float64{1, 2, 4, 8, 12, 16, 31},
		}),
		transferSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_transfer_finality_seconds", Help: "Time from a transfer's first submission to this process until it is finalized.",
			Buckets: []float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 7.5, 10, 20, 60, 300},
		}),
		viewChanges: factory.NewCounter(prometheus.CounterOpts{Name: "puddlewick_view_changes_total", Help: "Finalized view changes."}),
		fullSlots:   factory.NewCounter(prometheus.CounterOpts{Name: "puddlewick_full_slots_total", Help: "Finalized slots that reached the block limit."}),
	}
}

// RecordAccepted starts the timing of newly held transfers.
func (r *FinalityRecorder) RecordAccepted(ids []types.TransferID) {
	now := r.chain.Clock.Monotonic()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range ids {
		runs := r.pending[id.Sender]
		last := len(runs) - 1
		switch {
		case last >= 0 && id.Nonce < runs[last].endNonce: // The nonce keeps the time of its first submission.
		case last >= 0 && id.Nonce == runs[last].endNonce && runs[last].acceptedAt == now:
			runs[last].endNonce++
		case r.runCount < maxTimedRuns:
			r.pending[id.Sender] = append(runs, timedRun{id.Nonce, id.Nonce + 1, now})
			r.runCount++
		}
	}
}

// FollowChain follows each change of the chain. Calls must not overlap.
func (r *FinalityRecorder) FollowChain() {
	view := r.chain.GetView()
	if view.IsPinPending {
		return
	}
	if view.Finalized.Root != r.finalized.Root {
		r.observeTransfers(view.FinalizedState)
		r.countSegments(view.Finalized)
	}
	if r.open.slot <= view.GetClosedSlot() {
		r.closeSlot()
	}
}

// countSegments counts the blocks after r.finalized that the store has, which after a checkpoint sync are not all.
func (r *FinalityRecorder) countSegments(finalized *store.Entry) {
	blockLimit := uint64(r.chain.GetBlockLimit())
	count := func(entry *store.Entry) {
		if entry.Header.GetSlot() != r.open.slot {
			r.closeSlot()
		}
		if entry.Header.Position.IsViewChange() {
			r.viewChanges.Inc()
		}
		if r.open.transferCount < blockLimit && r.open.transferCount+entry.TransferCount >= blockLimit {
			r.fullSlots.Inc()
		}
		r.open = slotTotals{entry.Header.GetSlot(), r.open.segmentCount + 1, r.open.transferCount + entry.TransferCount}
	}
	if finalized.Header.ParentRoot != r.finalized.Root {
		r.chain.Store.ScanCanonical(r.finalized.Header.Position.GetSuccessor(), func(entry *store.Entry) bool {
			isEarlier := entry.Header.Position.IsBefore(finalized.Header.Position)
			if isEarlier {
				count(entry)
			}
			return isEarlier
		})
	}
	count(finalized)
	r.finalized = finalized
}

func (r *FinalityRecorder) closeSlot() {
	if r.open.segmentCount > 0 {
		r.slotSegments.Observe(float64(r.open.segmentCount))
	}
	r.open = slotTotals{}
}

func (r *FinalityRecorder) observeTransfers(finalized *state.State) {
	now := r.chain.Clock.Monotonic()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for sender, runs := range r.pending {
		account := finalized.GetAccount(sender)
		for account != nil && len(runs) > 0 && runs[0].firstNonce < account.Nonce {
			r.transferSeconds.Observe((now - runs[0].acceptedAt).Seconds())
			runs[0].firstNonce++
			if runs[0].firstNonce == runs[0].endNonce {
				runs = runs[1:]
				r.runCount--
			}
		}
		if len(runs) == 0 {
			delete(r.pending, sender)
		} else {
			r.pending[sender] = runs
		}
	}
}
