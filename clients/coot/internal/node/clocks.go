package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/groupclock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// HandleSignerClock implements signerport.Node.
func (n *core) HandleSignerClock(key types.EdKey, reported types.GroupClock) {
	n.groupClocks.NoteSigner(key, reported)
}

// SurveyClocks implements signerport.Node.
func (n *core) SurveyClocks(committee *state.Committee) *types.ClockSurvey {
	return n.groupClocks.SurveyClocks(committee)
}

func (n *core) handleGroupClocks(origin grid.Origin, payload []byte) {
	message, err := wire.Decode[types.GroupClocks](payload)
	if err != nil {
		n.BanLink(origin, err)
		return
	}
	n.groupClocks.NoteLink(origin.Key, origin.Member, message.Clocks, n.chain.GetView().HeadState.Groups)
}

// relayClocks runs once in each third of a slot. In a stall, the second is for the own links and the last for the foreign ones (GRID-CLOCK-1).
func (n *core) relayClocks(thirdIndex int64, now time.Time) {
	head := n.chain.GetView().HeadState
	if thirdIndex == 0 {
		n.groupClocks.RemoveExpired()
		return
	}
	if head.Shape < types.ShapeLedger || !n.network.IsOlderThan(head.Justified.Position.GetSlot(), wire.StallSlots, now) {
		return
	}
	receiver := groupclock.ForeignLink
	if thirdIndex == 1 {
		receiver = groupclock.OwnLink
	}
	clocks := n.groupClocks.ListClocks(receiver)
	if len(clocks) == 0 {
		return
	}
	frame := wire.NewFrame(direct.KindGroupClocks, &types.GroupClocks{Clocks: clocks})
	for _, link := range n.ListLinks() {
		if (link.Member == n.member) == (receiver == groupclock.OwnLink) {
			n.SendLinkFrame(link.Key, frame)
		}
	}
}
