package transition

import (
	"math"

	"puddlewick.example/puddlewick/protocol/types"
)

type memberReference struct {
	member    uint64
	reference [16]byte
}

// referenceIndex holds the references of all windows along one chain. It changes no result, and spares a scan of 96 KiB for each transfer.
type referenceIndex map[memberReference]struct{}

func (t *blockTransition) hasReference(member uint64, reference [16]byte) bool {
	if t.referenceIndex != nil {
		_, isPresent := t.referenceIndex[memberReference{member, reference}]
		return isPresent
	}
	window := t.state.GetWindow(member)
	for index := range min(t.core.Ledgers[member].ReferenceCount, types.ReferenceWindow) {
		if window[index].GetReference() == reference {
			return true
		}
	}
	return false
}

// recordReference implements STF-LEDGER-2 for a reference that is not zero. result is set only if the transfer is ignored.
func (t *blockTransition) recordReference(member uint64, transfer types.Transfer) (result uint8, isIgnored bool) {
	ledger := &t.core.Ledgers[member]
	writer, checkedHeight := uint32(transfer.GetSenderWord()>>32), transfer.GetRecipientWord()>>32
	if t.hasReference(member, transfer.Reference) {
		return types.ResultDuplicate, true
	}
	if checkedHeight < ledger.GetRequiredHeight(writer) {
		return types.ResultUnchecked, true
	}

	entry := &t.state.GetWindow(member)[ledger.ReferenceCount%types.ReferenceWindow]
	if uint64(entry.GetWriter()) != ledger.EvictedWriter {
		ledger.OtherHeight = ledger.EvictedHeight
	}
	ledger.EvictedWriter, ledger.EvictedHeight = uint64(entry.GetWriter()), uint64(entry.GetHeight())
	if t.referenceIndex != nil {
		delete(t.referenceIndex, memberReference{member, entry.GetReference()})
		t.referenceIndex[memberReference{member, transfer.Reference}] = struct{}{}
	}
	*entry = types.NewReferenceEntry(transfer.Reference, writer, uint32(min(t.core.Height, math.MaxUint32)))
	ledger.ReferenceCount++
	return 0, false
}
