package node

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// segmentStatusService implements SEGMENT-STATUS-1. It never takes the ChainService's lock, because it reports the
// import that holds it.
type segmentStatusService struct {
	node *Node

	mutex sync.Mutex // Guards the fields below, and orders the frames.
	sent  wire.SegmentStatus
	// previewedSlots have an accepted preview and no block in the tree.
	previewedSlots []uint64
	// timer repeats the status while its importing position is not 0.
	timer *time.Timer
}

func (s *segmentStatusService) notePreview(slot uint64) {
	s.mutex.Lock()
	clockSlot := s.node.GetClockSlot()
	s.previewedSlots = slices.DeleteFunc(s.previewedSlots, func(other uint64) bool { return other == slot || int64(other) < clockSlot })
	s.previewedSlots = append(s.previewedSlots, slot)
	s.mutex.Unlock()
	s.sendChange()
}

func (s *segmentStatusService) noteImport(slot uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.previewedSlots = slices.DeleteFunc(s.previewedSlots, func(other uint64) bool { return other == slot })
}

func (s *segmentStatusService) findImportingPosition(snapshot *Snapshot) types.Position {
	n, head := s.node, snapshot.GetHead().Header.Position
	highest := n.Host.FindGrowingPosition(time.Now().Add(-n.getSegmentDuration(assemblyProgressTimeout)))
	pending, _ := n.imports.listPending()
	for _, block := range pending {
		if block.Body.Transfers.Len() > types.PartTransfers { // A smaller block has no manifest.
			highest = types.GetLater(highest, block.Header.Position)
		}
	}
	if highest.IsAfter(head) {
		return highest
	}
	slot := uint64(max(n.GetClockSlot(), 0))
	if slot > head.GetSlot() && slices.Contains(s.previewedSlots, slot) && n.getTimeUntil(int64(slot), previewedBlockEnd) > 0 {
		return snapshot.HeadSchedule.Upgrade.GetInitialPosition(slot)
	}
	return types.Position{}
}

// sendChange sends the status to every signer if it has changed.
func (s *segmentStatusService) sendChange() { s.sendStatus() }

func (s *segmentStatusService) sendToAll() { s.sendStatus(s.node.signers.listSessions()...) }

// sendStatus sends the status to sessions, and to every other signer if it has changed.
func (s *segmentStatusService) sendStatus(sessions ...*signerSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	n := s.node
	snapshot, attached := n.snapshot.Load(), n.signers.listSessions()
	if !n.isReadyForSigners(snapshot) || len(attached) == 0 || snapshot.HeadSchedule.SegmentLimit == 1 && s.sent.SegmentLimit <= 1 {
		return
	}
	status := wire.SegmentStatus{SegmentLimit: uint64(snapshot.HeadSchedule.SegmentLimit), ImportingPosition: s.findImportingPosition(snapshot)}
	status.FinalizedPosition, _ = snapshot.GetReportedFinality()
	if status != s.sent {
		sessions = attached
	}
	if len(sessions) == 0 {
		return
	}
	s.sent = status // Without the round trip, whose change causes no frame.
	status.RoundTripMs = n.segmentLinks.getRoundTripMs()
	frame := wire.EncodeFrame(wire.KindSegmentStatus, &status)
	for _, session := range sessions {
		session.SendFrame(frame)
	}
	if s.timer != nil && len(sessions) == len(attached) {
		s.timer.Stop()
		s.timer = nil
	}
	if s.timer == nil && status.ImportingPosition != (types.Position{}) {
		delay := n.getSegmentDuration(importingStatusInterval)
		if remaining := n.getTimeUntil(n.GetClockSlot(), previewedBlockEnd); remaining > 0 && slices.Contains(s.previewedSlots, status.ImportingPosition.GetSlot()) {
			delay = min(delay, remaining)
		}
		s.timer = time.AfterFunc(delay, s.sendToAll)
	}
}
