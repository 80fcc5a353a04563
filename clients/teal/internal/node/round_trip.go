package node

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// queueRoundTrip sends session PeersAnswered after a round trip to each live peer that begins after this call. The
// peer clock has then reached the time of Attach, whatever the links' delay (SERVE-12).
func (s *signerService) queueRoundTrip(session *signerSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roundTripQueue = append(s.roundTripQueue, session)
	if !s.isRoundTripOpen {
		s.isRoundTripOpen = true
		go s.runRoundTrips()
	}
}

func (s *signerService) takeRoundTripQueue() (sessions []*signerSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sessions, s.roundTripQueue = s.roundTripQueue, nil
	s.isRoundTripOpen = len(sessions) > 0
	return sessions
}

func (s *signerService) runRoundTrips() {
	for sessions := s.takeRoundTripQueue(); len(sessions) > 0; sessions = s.takeRoundTripQueue() {
		if err := s.node.pingLivePeers(); err != nil {
			s.node.Logger.Debug("a peer did not answer after a signer attached (SERVE-12)", "error", err)
			continue
		}
		s.node.Chain.withLock(func() {
			s.sendStatus(sessions...)
			for _, session := range sessions {
				session.SendFrame(wire.NewFrame(wire.KindPeersAnswered, nil))
			}
		})
	}
}

func (n *Node) pingLivePeers() error {
	var group errgroup.Group
	for _, status := range n.Host.ListStatuses() {
		if status.IsLive {
			group.Go(func() error { return n.pingPeer(status.Key) })
		}
	}
	return group.Wait()
}

// pingPeer returns nil once the peer with key has sent any response to a request, or has disconnected.
func (n *Node) pingPeer(key types.EdKey) error {
	err := n.Host.Request(context.Background(), key, wire.RequestRoutes, nil, func([]byte) error { return wire.ErrStopReading })
	outcomes := []error{wire.ErrUnavailable, wire.ErrInvalidRequest, wire.ErrServerError, wire.ErrNotConnected}
	if types.IsRejection(err) || slices.ContainsFunc(outcomes, func(outcome error) bool { return errors.Is(err, outcome) }) {
		return nil
	}
	return err
}
