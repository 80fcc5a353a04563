package p2p

import (
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxReceivedPartSets is the limit for one slot (PART-VERIFY-1).
const maxReceivedPartSets = 2048

type partBuffer = [wire.PartFrameLimit]byte

// partBuffers keeps an idle stream from holding a buffer.
var partBuffers = sync.Pool{New: func() any { return new(partBuffer) }}

// partScheduler serializes the calls of Exchange.Schedule, so that the latest one sets the timer.
type partScheduler struct {
	mutex sync.Mutex
	timer *time.Timer
}

// ScheduleParts wakes the writers that the exchange has work for. It follows each event of the exchange.
func (n *Network) ScheduleParts() {
	for _, block := range n.Core.Parts.TakeCompleted() {
		n.scheduleImport(block)
	}
	n.parts.mutex.Lock()
	work := n.Core.Parts.Schedule()
	if work.Wait > 0 && n.parts.timer == nil {
		n.parts.timer = time.AfterFunc(work.Wait, n.ScheduleParts)
	} else if work.Wait > 0 {
		n.parts.timer.Reset(work.Wait)
	}
	n.parts.mutex.Unlock()
	if work.HasPreview {
		n.Core.Signals.Previews.Notify()
	}
	for _, key := range work.FramePeers {
		if s := n.findSession(key); s != nil {
			wakeWriter(s.framesDue)
		}
	}
	for _, key := range work.PartPeers {
		if s := n.findSession(key); s != nil {
			s.partWriter.Do(func() { go n.writeParts(s) })
			wakeWriter(s.partsDue)
		}
	}
}

func (n *Network) handlePartSet(s *session, kind byte, set *wire.PartSet) {
	if kind == wire.KindHave {
		n.Core.Parts.HandleHave(s.key, set)
	} else if !n.Faults.IgnoresRequests() {
		n.Core.Parts.HandleRequest(s.key, set)
	}
	n.ScheduleParts()
	clockSlot := n.Core.Chain.GetClockSlot()
	s.mutex.Lock()
	isFlood := s.partSets.Increment(clockSlot) == maxReceivedPartSets+1
	s.mutex.Unlock()
	if isFlood {
		n.penalizePeer(s.key, minorPenalty, rule.NewError("PART-VERIFY-1", rule.CodeTooManyPartSets, "more than %d PartSet frames in slot=%d",
			maxReceivedPartSets, clockSlot))
	}
}

// writeParts sends a peer its parts until it is disconnected (PART-SERVE-1). A part that cannot be
// written is dropped, and the peer requests it elsewhere.
func (n *Network) writeParts(s *session) {
	var stream network.Stream
	for s.waitForWake(s.partsDue) {
		for part := n.Core.Parts.TakePart(s.key); part != nil; part = n.Core.Parts.TakePart(s.key) {
			var err error
			if stream == nil {
				stream, err = n.openStream(s.ctx, s.key, partsProtocol, writeTimeout)
			}
			if err == nil {
				err = writeOrReset(stream, func() error { return wire.WritePart(stream, wire.KindPart, part) })
			}
			if err != nil {
				n.Logger.Debug("cannot send a part", "peer", types.FormatHex(s.key[:]), "error", err)
				stream = nil
			}
		}
	}
}

// readParts reads a peer's parts stream to its end.
func (n *Network) readParts(stream network.Stream) {
	defer func() { _ = stream.Reset() }()
	s := n.getSession(stream.Conn())
	if !n.waitForAuthentication(s) {
		return
	}
	var err error
	for err == nil {
		err = n.readPart(s, stream)
	}
	n.handleReadError(s, err)
}

func (n *Network) readPart(s *session, stream network.Stream) error {
	kind, length, err := wire.ReadFrameHeader(stream, wire.GetPartsStreamLimit)
	if err != nil {
		return err
	}
	buffer := partBuffers.Get().(*partBuffer)
	defer partBuffers.Put(buffer)
	if err := wire.ReadPayload(stream, buffer[:length]); err != nil || kind != wire.KindPart {
		return err
	}
	n.Metrics.ReceivedBlockBytes.Add(float64(length))
	return ssz.DecodeThen(buffer[:length], func(part *wire.BlockPart) error {
		err := n.Core.Parts.HandlePart(s.key, part)
		n.ScheduleParts()
		if err != nil {
			n.Ban(s.key, err)
		}
		return err
	})
}
