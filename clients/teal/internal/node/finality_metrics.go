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
	maxMeasuredRuns   = 1 << 17
)

// acknowledgedRun is count of a sender's nonces from firstNonce on, which one request submitted first. A stall keeps
// one for almost each transfer, so it is small: the nonce and the time are modulo 2^32.
type acknowledgedRun struct{ sender, firstNonce, count, submittedMs uint32 }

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
	runs         []acknowledgedRun
	createdAt    time.Time // The origin of submittedMs.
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
		blocks:      lru.New[types.Root, measuredBlock](maxMeasuredBlocks), createdAt: time.Now(),
	}
}

func (m *finalityMetrics) noteImport(entry *chain.Entry) {
	m.blocks.Add(entry.Root, measuredBlock{entry.Header.ParentRoot, entry.Header.Position, entry.IsSlotFull})
}

func (m *finalityMetrics) noteAnswers(answers []pool.Answer, submittedAt time.Time) {
	firstIndex, submittedMs := len(m.runs), uint32(submittedAt.Sub(m.createdAt).Milliseconds())
	for index := range answers {
		if !answers[index].IsFirstSubmission {
			continue
		}
		senderNonce := answers[index].ID.GetSenderNonce()
		added := acknowledgedRun{uint32(senderNonce.Sender), uint32(senderNonce.Nonce), 1, submittedMs}
		if last := len(m.runs) - 1; last >= firstIndex && m.runs[last].sender == added.sender && m.runs[last].firstNonce+m.runs[last].count == added.firstNonce {
			m.runs[last].count++
		} else if len(m.runs) < maxMeasuredRuns {
			m.runs = append(m.runs, added)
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
	nowMs, kept := uint32(time.Since(m.createdAt).Milliseconds()), m.runs[:0]
	for _, run := range m.runs {
		usedCount := min(run.count, uint32(max(0, int32(uint32(finalized.GetNonce(uint64(run.sender)))-run.firstNonce))))
		for range usedCount {
			m.transferSeconds.Observe(float64(nowMs-run.submittedMs) / 1000)
		}
		if usedCount < run.count {
			kept = append(kept, acknowledgedRun{run.sender, run.firstNonce + usedCount, run.count - usedCount, run.submittedMs})
		}
	}
	m.runs = kept
	if len(kept) < cap(kept)/4 {
		m.runs = slices.Clone(kept)
	}
}
