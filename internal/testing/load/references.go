package load

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// memberLedger replays a member's part of the version 3 state. In place of the specification's two heights
// it keeps one for each writer, so that a fault in that shortcut would show as a different result.
type memberLedger struct {
	// window has the decisions that the ledger still knows, oldest first.
	window    []decision
	isDecided map[[16]byte]bool
	// evictedHeights has, by writer, the height of its last decision that has left the window.
	evictedHeights map[uint64]uint64

	suspension                  uint8
	debitBlocked, creditBlocked []uint64
}

type decision struct {
	reference      [16]byte
	writer, height uint64
}

// unknownWriter stands for the writer of an initial state's other_height, which the state does not name.
const unknownWriter = math.MaxUint64

func newMemberLedger() *memberLedger {
	return &memberLedger{isDecided: map[[16]byte]bool{}, evictedHeights: map[uint64]uint64{}}
}

// loadMemberLedger starts from a state of protocol version 3.
func loadMemberLedger(stored *types.Ledger, entries []types.ReferenceEntry) *memberLedger {
	m := newMemberLedger()
	m.suspension, m.debitBlocked, m.creditBlocked = stored.Suspension, stored.DebitBlocked, stored.CreditBlocked
	m.evictedHeights[stored.EvictedWriter], m.evictedHeights[unknownWriter] = stored.EvictedHeight, stored.OtherHeight
	for number := stored.ReferenceCount - min(stored.ReferenceCount, types.ReferenceWindow); number < stored.ReferenceCount; number++ {
		entry := &entries[number%types.ReferenceWindow]
		m.addDecision(decision{entry.GetReference(), uint64(entry.GetWriter()), uint64(entry.GetHeight())})
	}
	return m
}

// decideReference follows STF-LEDGER-2. Unless isIgnored, the transfer has decided its reference in the block at height.
func (m *memberLedger) decideReference(transfer *types.Transfer, height uint64) (result uint8, isIgnored bool) {
	if transfer.Reference == [16]byte{} {
		return 0, false
	}
	if m.isDecided[transfer.Reference] {
		return types.ResultDuplicate, true
	}
	for writer, evictedHeight := range m.evictedHeights {
		if writer != uint64(transfer.Writer) && evictedHeight > uint64(transfer.CheckedHeight) {
			return types.ResultUnchecked, true
		}
	}
	m.addDecision(decision{transfer.Reference, uint64(transfer.Writer), min(height, math.MaxUint32)})
	return 0, false
}

func (m *memberLedger) addDecision(added decision) {
	if len(m.window) == types.ReferenceWindow {
		oldest := m.window[0]
		delete(m.isDecided, oldest.reference)
		m.evictedHeights[oldest.writer] = oldest.height
		m.window = m.window[1:]
	}
	m.window = append(m.window, added)
	m.isDecided[added.reference] = true
}

func (m *memberLedger) isDebitBlocked(account uint64) bool {
	return m.suspension&types.SuspendDebits != 0 || slices.Contains(m.debitBlocked, account)
}

func (m *memberLedger) isCreditBlocked(account uint64) bool {
	return m.suspension&types.SuspendCredits != 0 || slices.Contains(m.creditBlocked, account)
}
