package node

import (
	"errors"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// PingPeers implements signerport.Node.
func (n *core) PingPeers(finish func(haveAllAnswered bool)) {
	peers := slices.DeleteFunc(n.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() })
	if len(peers) == 0 {
		finish(true)
		return
	}
	var endedCount atomic.Int64
	var hasFailed atomic.Bool
	for _, peer := range peers {
		n.StartJob(func() {
			err := n.Request(n.ctx, &wire.Request{Frame: wire.Frame{Kind: wire.RequestRoutes}, Peer: peer.Key, HandleData: func([]byte) error { return wire.ErrStop }})
			if !isAnswerOrDisconnection(err) {
				hasFailed.Store(true)
			}
			if endedCount.Add(1) == int64(len(peers)) {
				finish(!hasFailed.Load())
			}
		})
	}
}

func isAnswerOrDisconnection(err error) bool {
	outcomes := []error{nil, wire.ErrInvalidRequest, wire.ErrUnavailable, wire.ErrServer, wire.ErrInvalid, wire.ErrDisconnected}
	return slices.ContainsFunc(outcomes, func(outcome error) bool { return errors.Is(err, outcome) })
}
