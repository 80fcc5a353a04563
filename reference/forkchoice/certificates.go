package forkchoice

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

type cachedCertificate struct {
	types.Certificate
	hasFinalityProof bool
	signerCount      int
}

type highestCertificate struct {
	types.Certificate
	// dueSlot is the first slot whose proposer abandons the head for this certificate (FC-CERT-3).
	dueSlot uint64
}

// The factor and the limits of FC-CERT-3. On a slow network they leave time for the next certificate.
const (
	dueSlotsPerDelaySlot = 5
	maxDueSlots          = 64
	maxNetworkDelaySlots = 16 // A longer delay is an outage.
)

// CacheCertificate takes a certificate that was verified under sets (FC-CERT-1), and handles its finality proof if it has one.
// Of a finalize round, it only handles the block proof.
func (s *Store) CacheCertificate(sets types.Sets, certificate types.Certificate) {
	s.handleCertificate(sets, certificate)
	if certificate.Data.IsFinalize() {
		return
	}
	s.updateHighest(certificate)
	candidate := cachedCertificate{
		Certificate:      certificate,
		hasFinalityProof: consensus.ContainsFinalityProof(sets, certificate),
		signerCount:      len(consensus.GetSigners(consensus.GetCommittee(sets), certificate.Commit, certificate.Plain)),
	}
	index := slices.IndexFunc(s.cached, func(cached cachedCertificate) bool { return cached.Data == certificate.Data })
	if index < 0 {
		s.cached = append(s.cached, candidate)
	} else if candidate.isBetterThan(s.cached[index]) {
		s.cached[index] = candidate
	}
	s.dropOldCertificates()
}

func (c cachedCertificate) isBetterThan(other cachedCertificate) bool {
	if c.hasFinalityProof != other.hasFinalityProof {
		return c.hasFinalityProof
	}
	return c.signerCount > other.signerCount
}

func (s *Store) dropOldCertificates() {
	s.cached = slices.DeleteFunc(s.cached, func(cached cachedCertificate) bool { return s.IsOldSlot(cached.Data.Position.GetSlot()) })
}

// GetHighestCertificate returns the certificate on which signers may be locked (FC-CERT-2).
func (s *Store) GetHighestCertificate() (certificate types.Certificate, ok bool) {
	if s.highest == nil {
		return types.Certificate{}, false
	}
	return s.highest.Certificate, true
}

func (s *Store) updateHighest(certificate types.Certificate) {
	data := certificate.Data
	block, found := s.FindBlock(data.BlockRoot)
	if !found || block.Block.Header.Position != data.Position || block.Block.Header.SetsRoot != data.SetsRoot {
		return
	}
	slot := data.Position.GetSlot()
	if block.State.Core.GetVersion(slot) < types.Version2 || s.highest != nil && !data.Position.IsAfter(s.highest.Data.Position) {
		return
	}
	delaySlots := max(s.GetClockSlot(), slot) - slot
	if delaySlots > maxNetworkDelaySlots {
		delaySlots = 0
	}
	s.highest = &highestCertificate{certificate, slot + min(dueSlotsPerDelaySlot*delaySlots, maxDueSlots)}
}
