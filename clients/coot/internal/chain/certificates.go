package chain

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxHeldCertificates is far above the one for each slot and set that fewer than one third of faulty stake allows.
const maxHeldCertificates = 256

// certificatePool holds certificates in the order in which their vote data was first held (FC-CERT-1).
type certificatePool struct {
	mutex sync.Mutex
	held  []heldCertificate
}

type heldCertificate struct {
	*types.Certificate
	hasProof    bool
	signerCount int
}

func (p *certificatePool) count() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.held)
}

func (c *Chain) expireCertificates() {
	now := c.clock.Now()
	c.certificates.held = slices.DeleteFunc(c.certificates.held, func(held heldCertificate) bool {
		return c.Network.IsOlderThan(held.Data.Slot, types.MaxCertificateAge, now)
	})
}

func (c *Chain) listCertificates() (certificates []*types.Certificate) {
	c.certificates.mutex.Lock()
	defer c.certificates.mutex.Unlock()
	c.expireCertificates()
	for _, held := range c.certificates.held {
		certificates = append(certificates, held.Certificate)
	}
	return certificates
}

// extractProof returns the finality proof in a certificate, as a record without its source header, or nil.
func extractProof(certificate *types.Certificate, committee *state.Committee) *types.FinalizedRecord {
	if !committee.IsQuorum(certificate.Commit.Bits) {
		return nil
	}
	return &types.FinalizedRecord{
		Proof: types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit}, SetNumber: committee.SetNumber, Delta: committee.GetDelta(),
	}
}

// holdCertificate implements FC-CERT-1 and returns extractProof's result.
func (c *Chain) holdCertificate(certificate *types.Certificate, committee *state.Committee) *types.FinalizedRecord {
	record := extractProof(certificate, committee)
	candidate := heldCertificate{certificate, record != nil, certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()}
	pool := &c.certificates
	pool.mutex.Lock()
	index := slices.IndexFunc(pool.held, func(held heldCertificate) bool { return held.Data == certificate.Data })
	if index < 0 {
		pool.held = append(pool.held, candidate)
		c.expireCertificates()
		pool.held = pool.held[max(0, len(pool.held)-maxHeldCertificates):]
	} else if held := pool.held[index]; candidate.hasProof && !held.hasProof || candidate.hasProof == held.hasProof && candidate.signerCount > held.signerCount {
		pool.held[index] = candidate
	}
	pool.mutex.Unlock()
	c.testDivergence(&certificate.Data)
	return record
}

// HandleCertificate holds a verified certificate and passes its finality proof, if it has one, to FC-FINAL-2.
func (c *Chain) HandleCertificate(certificate *types.Certificate, committee *state.Committee) {
	c.Processor.NoteCertificate(certificate)
	if record := c.holdCertificate(certificate, committee); record != nil {
		c.handleVerifiedProof(record, false)
	}
}
