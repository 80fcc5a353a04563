package node

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// These bound the memory of the metrics in a long stall, whose excess goes unmeasured.
const (
	maxMeasuredBlocks = 4096
	maxMeasuredRuns   = 1 << 20
)

// acknowledgedRun is a sender's nonces from firstNonce up to endNonce, which one request submitted first.
type acknowledgedRun struct {
	firstNonce, endNonce uint64
	submittedAt          time.Time
}

type measuredBlock struct {
	parentRoot types.Root
	position   types.Position
	isSlotFull bool
}

// finalityMetrics measures finalized slots and transfers. The ChainService's lock guards it.
type finalityMetrics struct {
	slotSegments, transferSeconds prometheus.Histogram
	viewChanges, fullSlots        prometheus.Counter

	blocks *lru.Cache[types.Root, measuredBlock]
	// openSlot has segmentCount finalized segments that slotSegments has not observed.
	openSlot     uint64
	segmentCount int
	isSlotFull   bool
	runs         map[uint64][]acknowledgedRun // By sender.
	runCount     int
}

func newFinalityMetrics(factory promauto.Factory) *finalityMetrics {
	return &finalityMetrics{
		slotSegments: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_slot_segments", Help: "Segments of a finalized slot.", Buckets: []float64{1, 2, 4, 8, 12, 16, 31},
		}),
		transferSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_transfer_finality_seconds", Help: "From an acknowledged transfer's first submission to its finality.",
			Buckets: []float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 7.5, 10, 20, 60, 300},
		}),
		viewChanges: factory.NewCounter(prometheus.CounterOpts{Name: "puddlewick_view_changes_total", Help: "Finalized view changes."}),
		fullSlots:   factory.NewCounter(prometheus.CounterOpts{Name: "puddlewick_full_slots_total", Help: "Finalized slots that reached the block limit."}),
		blocks:      lru.New[types.Root, measuredBlock](maxMeasuredBlocks), runs: map[uint64][]acknowledgedRun{},
	}
}

func (m *finalityMetrics) noteImport(entry *chain.Entry) {
	m.blocks.Add(entry.Root, measuredBlock{entry.Header.ParentRoot, entry.Header.Position, entry.IsSlotFull})
}

func (m *finalityMetrics) noteAnswers(answers []pool.Answer, submittedAt time.Time) {
	for index := range answers {
		answer := &answers[index]
		if answer.Err != nil || answer.Status != pool.StatusPending {
			continue
		}
		senderNonce := answer.ID.GetSenderNonce()
		runs, nonce := m.runs[senderNonce.Sender], senderNonce.Nonce
		switch last := len(runs) - 1; {
		case last >= 0 && nonce < runs[last].endNonce: // A resubmission.
		case last >= 0 && nonce == runs[last].endNonce && runs[last].submittedAt.Equal(submittedAt):
			runs[last].endNonce++
		case m.runCount < maxMeasuredRuns:
			m.runs[senderNonce.Sender] = append(runs, acknowledgedRun{nonce, nonce + 1, submittedAt})
			m.runCount++
		}
	}
}

// observeBlocks counts the imported blocks that view has finalized since the last call.
func (m *finalityMetrics) observeBlocks(view *chain.View) {
	var finalized []measuredBlock
	root := view.GetFinalized().Root
	for block, found := m.blocks.Get(root); found; block, found = m.blocks.Get(root) {
		m.blocks.Remove(root)
		finalized, root = append(finalized, block), block.parentRoot
	}
	for _, block := range slices.Backward(finalized) {
		if block.position.GetSlot() != m.openSlot {
			m.closeSlot()
			m.openSlot, m.isSlotFull = block.position.GetSlot(), false
		}
		m.segmentCount++
		if block.position.IsViewChange() {
			m.viewChanges.Inc()
		}
		if block.isSlotFull && !m.isSlotFull {
			m.fullSlots.Inc()
		}
		m.isSlotFull = block.isSlotFull
	}
	if view.IsSlotFinalized(m.openSlot) {
		m.closeSlot()
	}
}

func (m *finalityMetrics) closeSlot() {
	if m.segmentCount > 0 {
		m.slotSegments.Observe(float64(m.segmentCount))
	}
	m.segmentCount = 0
}

// observeTransfers measures the acknowledged transfers whose nonces finalized has used.
func (m *finalityMetrics) observeTransfers(finalized *state.State) {
	now := time.Now()
	for sender, runs := range m.runs {
		usedEnd := finalized.GetNonce(sender)
		for len(runs) > 0 && runs[0].firstNonce < usedEnd {
			m.transferSeconds.Observe(now.Sub(runs[0].submittedAt).Seconds())
			runs[0].firstNonce++
			if runs[0].firstNonce == runs[0].endNonce {
				runs = runs[1:]
				m.runCount--
			}
		}
		m.runs[sender] = runs
		if len(runs) == 0 {
			delete(m.runs, sender)
		}
	}
}
