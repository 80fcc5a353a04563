package node

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// The tolerances of SYNC-BACKING-1.
const (
	maxSignerStatusAgeSlots = 2
	maxSignerLeadSlots      = 2
)

type receivedSignerStatus struct {
	wire.SignerStatus
	receivedAt time.Time
}

func (s *signerSession) receiveStatus(status *wire.SignerStatus) error {
	s.status.Store(&receivedSignerStatus{*status, time.Now()})
	s.node.signers.announceBacking()
	return nil
}

// agreesWith reports whether the signer sees no head and has no lock that is much later than those of snapshot.
func (s *signerSession) agreesWith(snapshot *Snapshot) bool {
	status, head := s.status.Load(), &snapshot.GetHead().Header
	if status == nil {
		return true
	}
	certified := head.JustifiedPosition
	if snapshot.HighestCertificate != nil {
		certified = types.GetLater(certified, snapshot.HighestCertificate.Data.Position)
	}
	return time.Since(status.receivedAt) <= s.node.Network.GetDuration(maxSignerStatusAgeSlots) &&
		status.HeadPosition.GetSlot() <= head.GetSlot()+maxSignerLeadSlots && status.LockPosition.GetSlot() <= certified.GetSlot()+maxSignerLeadSlots
}

// isBacked reports whether the node may speak for its member. Its signers can go on voting through other nodes
// while this one is cut off, so it must hear one that knows nothing later (SYNC-BACKING-1).
func (s *signerService) isBacked() bool {
	snapshot := s.node.snapshot.Load()
	return slices.ContainsFunc(s.listSessions(), func(session *signerSession) bool { return session.agreesWith(snapshot) })
}

// announceBacking tells the syncer and the peers if the node has become backed.
func (s *signerService) announceBacking() {
	isBacked := s.isBacked()
	wasBacked := s.wasBacked.Swap(isBacked)
	if isBacked && !wasBacked {
		s.node.Host.BroadcastStatus()
		s.node.Syncer.Wake()
	}
}
