package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
)

// maxSupersededLinks of one sender are remembered during a scan.
const maxSupersededLinks = 16

// supersededFilter derives HOLD-3 from the finalized state while the log is scanned in order.
type supersededFilter struct {
	finalized *state.State
	// next has, for each sender, the links that continue its superseded branches.
	next map[uint64][]link
}

func newSupersededFilter(finalized *state.State) supersededFilter {
	return supersededFilter{finalized, map[uint64][]link{}}
}

func (f supersededFilter) isSuperseded(entry *LogEntry) bool {
	transfer := &entry.Signed.Transfer
	account := f.finalized.Accounts.Get(transfer.GetSender())
	if account == nil || transfer.Nonce < account.Nonce {
		return false
	}
	links := f.next[transfer.GetSender()]
	if (transfer.Nonce != account.Nonce || transfer.PreviousHash == account.PreviousHash) && !slices.Contains(links, getLink(transfer)) {
		return false
	}
	// Without room, the link that this transfer has used gives way, or else the oldest.
	if index := max(0, slices.Index(links, getLink(transfer))); len(links) == maxSupersededLinks {
		links = slices.Delete(links, index, index+1)
	}
	f.next[transfer.GetSender()] = append(links, getSuccessorLink(transfer, entry.Hash))
	return true
}
