package p2p

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func (n *Network) openStream(ctx context.Context, key types.EdKey, id protocol.ID, timeout time.Duration) (network.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return n.host.NewStream(ctx, ToPeerID(key), id)
}

// writeOrReset resets the stream if write fails or takes longer than writeTimeout.
func writeOrReset(stream network.Stream, write func() error) error {
	err := stream.SetWriteDeadline(time.Now().Add(writeTimeout))
	if err == nil {
		err = write()
	}
	if err != nil {
		_ = stream.Reset()
	}
	return err
}

func writeMessage(stream network.Stream, kind byte, payload []byte) error {
	return writeOrReset(stream, func() error { return wire.WriteFrame(stream, kind, payload) })
}

func appendFrame(frames []byte, kind byte, message any) []byte {
	return append(frames, wire.EncodeFrames(wire.NewFrame(kind, message))...)
}

// writeToStreams writes encoded frames to all of this node's session streams.
func (s *session) writeToStreams(frames []byte) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writers = slices.DeleteFunc(s.writers, func(stream network.Stream) bool {
		return writeOrReset(stream, func() error {
			_, err := stream.Write(frames)
			return err
		}) != nil
	})
}

func wakeWriter(due chan<- struct{}) {
	select {
	case due <- struct{}{}:
	default:
	}
}

// waitForWake reports false once the peer is disconnected.
func (s *session) waitForWake(due <-chan struct{}) bool {
	select {
	case <-s.ctx.Done():
		return false
	case <-due:
		return true
	}
}

func (s *session) requestStatus() {
	s.isStatusDue.Store(true)
	wakeWriter(s.framesDue)
}

// writeSessionFrames sends a peer its requests, haves and statuses. It builds them when it can
// write, so a slow peer needs no queue.
func (n *Network) writeSessionFrames(s *session) {
	var frames []byte
	var sentEntry *wire.PeerEntry
	wasBacked := true // A peer assumes so (SYNC-BACKING-1).
	for s.waitForWake(s.framesDue) {
		frames = frames[:0]
		for _, frame := range n.Core.Parts.TakeFrames(s.key) {
			frames = appendFrame(frames, frame.Kind, &frame.Set)
		}
		if s.isStatusDue.Swap(false) && s.getInfo().trust.isServed() {
			status := n.Core.BuildStatus()
			if n.Core.NeedsSyncedFrame(status) {
				frames = append(frames, wire.EncodeFrames(wire.Frame{Kind: wire.KindSynced})...)
			}
			hasNewWriter := s.hasNewWriter.Swap(false)
			if isBacked := n.Core.Signers.IsBacked(); isBacked != wasBacked || hasNewWriter && !isBacked {
				frames, wasBacked = appendFrame(frames, wire.KindBacking, &wire.Backing{IsBacked: isBacked}), isBacked
			}
			frames = appendFrame(frames, wire.KindStatus, n.Faults.DistortStatus(status))
			if certificate := n.Core.FindStatusCertificate(); certificate != nil {
				frames = appendFrame(frames, wire.KindUnincludedCertificate, certificate)
			}
			// The Hello that replaced the entry may have overtaken the opening of its connection's writer.
			if entry := s.replacedEntry.Load(); entry != nil && (entry != sentEntry || hasNewWriter) {
				frames, sentEntry = appendFrame(frames, wire.KindReplacedEntry, entry), entry
			}
		}
		if len(frames) > 0 {
			s.writeToStreams(frames)
		}
	}
}
