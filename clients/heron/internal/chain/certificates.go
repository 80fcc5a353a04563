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

// CertificatePool holds certificates in the order in which their data was first held (FC-CERT-1).
type CertificatePool struct {
	*Reader
	mutex sync.Mutex
	held  *bounded.Map[types.VoteData, *heldCertificate]
}

type heldCertificate struct {
	certificate *types.Certificate
	hasProof    bool
	signerCount int
}

func newCertificatePool(reader *Reader) *CertificatePool {
	return &CertificatePool{Reader: reader, held: bounded.NewMap[types.VoteData, *heldCertificate](maxCertificates)}
}

func (s *CertificatePool) getUsage() bounded.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held.GetUsage("certificates", 1024)
}

func (p *CertificatePool) holdCertificate(certificate *types.Certificate, committee *state.Committee) {
	offered := heldCertificate{certificate, committee.IsProof(&certificate.Commit), certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if held, isHeld := p.held.Get(certificate.Data); !isHeld {
		p.held.Put(certificate.Data, &offered)
	} else if offered.hasProof && !held.hasProof || offered.hasProof == held.hasProof && offered.signerCount > held.signerCount {
		*held = offered
	}
}

// List returns the held certificates, highest slot first, then in the order held.
func (p *CertificatePool) List() (certificates []*types.Certificate) {
	clockSlot := p.GetClockSlot()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for data, held := range p.held.All() {
		if types.IsOlder(data.Slot, clockSlot, types.MaxCertificateAge) {
			p.held.Delete(data)
		} else {
			certificates = append(certificates, held.certificate)
		}
	}
	slices.SortStableFunc(certificates, func(a, b *types.Certificate) int { return cmp.Compare(b.Data.Slot, a.Data.Slot) })
	return certificates
}
