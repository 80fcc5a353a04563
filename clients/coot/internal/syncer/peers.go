package syncer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const exclusionSlots = 32

// exclusion leaves a peer out of rounds (SYNC-ROUND-3).
type exclusion struct {
	until     time.Duration
	isTimeout bool
}

// listPeers returns the live peers and sources that are not left out, best head first.
func (s *Syncer) listPeers() []wire.PeerStatus {
	all := s.Network.ListStatuses()
	slices.SortStableFunc(all, func(left, right wire.PeerStatus) int { return types.CompareRank(&right.Head, &left.Head) })
	defer s.lock()()
	now := s.Clock.Elapsed()
	maps.DeleteFunc(s.leftOut, func(_ types.EdKey, excluded exclusion) bool { return excluded.until <= now })
	usable := slices.DeleteFunc(slices.Clone(all), func(peer wire.PeerStatus) bool { return s.leftOut[peer.Key].until > 0 })
	if len(usable) > 0 {
		return usable
	}
	return slices.DeleteFunc(all, func(peer wire.PeerStatus) bool { return !s.leftOut[peer.Key].isTimeout })
}

// request makes a request, and leaves the peer out if it times out or sends invalid data. The payload may be nil.
func (s *Syncer) request(ctx context.Context, peer types.EdKey, kind uint8, payload any, handle func([]byte) error) error {
	var encoded []byte
	if payload != nil {
		encoded = types.Encode(payload)
	}
	started := s.Clock.Elapsed()
	err := s.Network.Request(ctx, peer, kind, encoded, handle)
	defer s.lock()()
	s.refreshState()
	// A timeout that spans this node's own pause is not the peer's.
	if isTimeout := errors.Is(err, wire.ErrTimeout) && started >= s.periodStart; isTimeout || errors.Is(err, wire.ErrInvalid) {
		s.Logger.Warn("leaving a peer out of sync (SYNC-ROUND-3)", "peer", peer, "request_kind", kind, "error", err)
		s.leftOut[peer] = exclusion{s.Clock.Elapsed() + s.Chain.Network.GetDuration(exclusionSlots), isTimeout}
	} else if err != nil {
		s.Logger.Debug("a request failed", "peer", peer, "request_kind", kind, "error", err)
	}
	return err
}

// requestOne makes a request whose response is one value, and passes that to handle. An empty response is wire.ErrUnavailable.
func requestOne[T any](ctx context.Context, s *Syncer, peer types.EdKey, kind uint8, payload any, handle func(*T) error) error {
	result := wire.ErrUnavailable
	err := s.request(ctx, peer, kind, payload, func(frame []byte) error {
		value, err := wire.Decode[T](frame)
		if err == nil {
			err = handle(value)
		}
		if result = nil; err == nil {
			return wire.ErrStop
		}
		return err
	})
	if err != nil {
		return err
	}
	return result
}
