package core

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of SYNC-BACKING-1.
const (
	maxSignerStatusAgeSlots = 2
	maxSignerLeadSlots      = 2
)

// signerReport is a signer's latest SignerStatus.
type signerReport struct {
	wire.SignerStatus
	receivedAt time.Duration
}

func (s *Signer) recordStatus(status *wire.SignerStatus) error {
	wasBacked := s.core.Signers.IsBacked()
	s.report.Store(&signerReport{*status, s.core.Chain.Clock.Monotonic()})
	if !wasBacked {
		s.core.Signals.Signers.Notify()
	}
	return nil
}

// IsBacked reports whether an attached signer has seen nothing much later than this node has. A node that is
// cut off from its member's signers does not know what they vote for elsewhere (SYNC-BACKING-1).
func (h *SignerHub) IsBacked() bool {
	c, view := h.core, h.core.Chain.GetView()
	justified := view.Head.Header.JustifiedPosition
	if view.Highest != nil {
		justified = types.MaxPosition(justified, view.Highest.Data.Position)
	}
	return slices.ContainsFunc(h.listSigners(), func(signer *Signer) bool {
		report := signer.report.Load()
		return report == nil || c.Chain.Clock.Monotonic()-report.receivedAt <= c.Config.Slots(maxSignerStatusAgeSlots) &&
			report.HeadPosition.GetSlot() <= view.Head.Header.GetSlot()+maxSignerLeadSlots &&
			report.LockPosition.GetSlot() <= justified.GetSlot()+maxSignerLeadSlots
	})
}
