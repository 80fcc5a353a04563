package chain

import (
	"cmp"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxCertificates is far above the one for each of 33 slots that honest signers allow.
const maxCertificates = 256

// certificateCache holds certificates in the order in which their data was first held (FC-CERT-1).
type certificateCache struct {
	mutex sync.Mutex
	held  *bounded.Map[types.VoteData, *heldCertificate]
}

type heldCertificate struct {
	certificate *types.Certificate
	hasProof    bool
	signerCount int
}

func (s *certificateCache) initialize() {
	s.held = bounded.NewMap[types.VoteData, *heldCertificate](maxCertificates)
}

func (s *certificateCache) getUsage() bounded.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held.GetUsage("certificates", 1024)
}

func (c *Chain) holdCertificate(certificate *types.Certificate, committee *state.Committee) {
	offered := heldCertificate{certificate, committee.IsQuorum(certificate.Commit.Bits), certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()}
	c.certificates.mutex.Lock()
	defer c.certificates.mutex.Unlock()
	if held, isHeld := c.certificates.held.Get(certificate.Data); !isHeld {
		c.certificates.held.Put(certificate.Data, &offered)
	} else if offered.hasProof && !held.hasProof || offered.hasProof == held.hasProof && offered.signerCount > held.signerCount {
		*held = offered
	}
}

// ListCertificates returns the held certificates, highest slot first, then in the order held.
func (c *Chain) ListCertificates() (certificates []*types.Certificate) {
	clockSlot := c.GetClockSlot()
	c.certificates.mutex.Lock()
	defer c.certificates.mutex.Unlock()
	for data, held := range c.certificates.held.All() {
		if types.IsOlder(data.Slot, clockSlot, types.MaxCertificateAge) {
			c.certificates.held.Delete(data)
		} else {
			certificates = append(certificates, held.certificate)
		}
	}
	slices.SortStableFunc(certificates, func(a, b *types.Certificate) int { return cmp.Compare(b.Data.Slot, a.Data.Slot) })
	return certificates
}
