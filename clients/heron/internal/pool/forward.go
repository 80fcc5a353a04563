package pool

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// AppendUnsent appends to sent the queued transfers that it has not yet taken for slot, up to
// max_transfers_per_block in all (FORWARD-3). A diverged node continues where it stopped in the
// previous slot.
func (p *Pool) AppendUnsent(sent []types.SignedTransfer, slot uint64) []types.SignedTransfer {
	isDiverged := p.chain.Failures.IsDiverged()
	p.access(func(view *chain.View) {
		if slot != p.forwardSlot && (!isDiverged || len(p.unsent) == 0) {
			p.unsent = maps.Clone(p.queues)
			for _, q := range p.queues {
				q.sentCount = 0
			}
		}
		p.forwardSlot = slot
		room := int(p.chain.Rules.Config.MaxTransfersPerBlock) - len(sent)
		if room == 0 || len(p.unsent) == 0 {
			return
		}
		runs := make([]run, 0, len(p.unsent))
		for sender, q := range p.unsent {
			runs = append(runs, run{q.member, sender, len(q.hashes) - q.sentCount})
		}
		shareFairly(runs, room, slot, len(view.HeadState.Core.Members))
		l := p.newLookup()
		defer l.close()
		sent = slices.Grow(sent, sumCounts(runs))
		for _, r := range runs {
			q := p.unsent[r.sender]
			sent = append(sent, l.loadTransfers(q, q.sentCount+r.count)[q.sentCount:]...)
			q.sentCount += r.count
			if q.sentCount == len(q.hashes) {
				delete(p.unsent, r.sender)
			}
		}
	})
	return sent
}
