package syncer

import (
	"context"
	"errors"
	"os"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// server is one peer as the target of requests.
type server struct {
	*Fetcher
	ctx  context.Context
	peer Peer
	// task, if set, becomes slow if this server is.
	task *Task
	// onFrame, if set, follows each frame of a response.
	onFrame func()
	// isProbed disables penalties: keys cost a stranger nothing, so they would only fill tables (NET-SESSION-5).
	isProbed bool
	// lacksPin is Result.lacksPin.
	lacksPin bool
	// wasLastBlockKnown keeps the wait for a frame running, since a known block is no progress (SYNC-FETCH-2).
	wasLastBlockKnown bool
	// denseLocator, if set, is the next request's. forkSpanSlots is the distance between the roots of the latest one, or 0.
	denseLocator  []types.Root
	forkSpanSlots uint64
}

func (s *server) setWaiting(isWaiting, isRestarted bool) {
	if s.task != nil {
		s.machine.setTaskWaiting(s.task, isWaiting, isRestarted)
	}
}

// sendRequest sends one request of at most maxFrames frames, and applies SYNC-ROUND-3 to its outcome.
func (s *server) sendRequest(kind byte, payload any, maxFrames int, handle func([]byte) error) error {
	frame, frameCount := wire.Frame{Kind: kind}, 0
	if payload != nil {
		frame = wire.NewFrame(kind, payload)
	}
	s.setWaiting(true, false)
	defer s.setWaiting(false, false)
	err := s.network.Request(s.ctx, s.peer.Key, frame, func(data []byte) error {
		s.setWaiting(false, false)
		defer func() { s.setWaiting(true, !s.wasLastBlockKnown) }()
		if s.onFrame != nil {
			s.onFrame()
		}
		frameCount++
		if frameCount > maxFrames {
			return newUnexpectedError("request kind=%d got more than %d frames", kind, maxFrames)
		}
		return handle(data)
	})
	s.penalizePeer(err)
	return err
}

func (s *server) penalizePeer(err error) {
	if s.isProbed {
		return
	}
	isInvalid := errors.Is(err, rule.ErrReject)
	if isInvalid || errors.Is(err, os.ErrDeadlineExceeded) || rule.GetCode(err) == rule.CodeRetiredSet {
		s.machine.ExcludePeer(s.peer, err)
	}
	if isInvalid {
		s.network.Ban(s.peer.Key, err)
	}
}

// rejectData penalizes the server for data that fails a check, unless a correct one could have sent it (NET-SCORE-1). nil stays nil.
func (s *server) rejectData(err error) error {
	if code := rule.GetCode(err); err != nil && code != rule.CodeUnknownSet && code != rule.CodeRetiredSet && code != rule.CodeFutureSlot {
		err = rule.Reject(err)
	}
	s.penalizePeer(err)
	return err
}

// requestOne sends a request whose response is one value.
func requestOne[T any](s *server, kind byte, payload any) (value *T, err error) {
	err = s.sendRequest(kind, payload, 1, func(data []byte) error {
		return wire.DecodeOrReject(data, func(decoded *T) error {
			value = decoded
			return nil
		})
	})
	if err == nil && value == nil {
		err = wire.ErrUnavailable
	}
	return value, err
}

func (s *server) requestBlocks(kind byte, payload any, maxCount int, handle func(*types.Block) error) error {
	return s.sendRequest(kind, payload, maxCount, func(data []byte) error {
		block, err := types.DecodeBlock(data)
		if err != nil {
			return rule.Reject(err)
		}
		return handle(block)
	})
}

// fetchBlock returns the block with root, whose body and signature are not verified.
func (s *server) fetchBlock(root types.Root) (block *types.Block, err error) {
	err = s.requestBlocks(wire.RequestAncestors, &wire.AncestorsRequest{Root: root, Count: 1}, 1, func(received *types.Block) error {
		block = received
		if block.Root != root {
			return newUnexpectedError("block has root=%s, expected %s", block.Root, root)
		}
		return nil
	})
	if err == nil && block == nil {
		err = wire.ErrUnavailable
	}
	return block, err
}
