package node

import (
	"cmp"
	"errors"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// RequestTime implements signerport.Node.
func (n *core) RequestTime(peer types.EdKey, finish func(*types.Time)) {
	n.StartJob(func() {
		var answer *types.Time
		err := n.SendRequest(n.ctx, &wire.Request{Frame: wire.Frame{Kind: wire.RequestTime}, Peer: peer, HandleData: func(payload []byte) (err error) {
			answer, err = wire.Decode[types.Time](payload)
			return cmp.Or(err, wire.ErrStop)
		}})
		if errors.Is(err, wire.ErrInvalidRequest) {
			answer = n.estimatePeerTime(peer)
		}
		finish(answer)
	})
}

// estimatePeerTime returns the clock of a live peer that lacks the request, or nil. Its refusal has completed the round trip (SERVE-12).
func (n *core) estimatePeerTime(key types.EdKey) *types.Time {
	for _, peer := range n.ListStatuses() {
		if peer.Key == key && peer.IsLive() {
			return &types.Time{TimeMs: peer.EstimateClockMs(n.clock.Elapsed())}
		}
	}
	return nil
}
