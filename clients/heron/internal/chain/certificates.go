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

// CertificatePool holds certificates in the order in which their data was first cached (FC-CERT-1).
type CertificatePool struct {
	*Reader
	mutex  sync.Mutex
	cached *bounded.Map[types.VoteData, *cachedCertificate]
}

type cachedCertificate struct {
	certificate *types.Certificate
	hasProof    bool
	signerCount int
}

func newCertificatePool(reader *Reader) *CertificatePool {
	return &CertificatePool{Reader: reader, cached: bounded.NewMap[types.VoteData, *cachedCertificate](maxCertificates)}
}

func (s *CertificatePool) getUsage() bounded.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cached.GetUsage("certificates", 1024)
}

func (p *CertificatePool) add(certificate *types.Certificate, committee *state.Committee) {
	offered := cachedCertificate{certificate, committee.IsProof(&certificate.Commit), certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cached, isCached := p.cached.Get(certificate.Data); !isCached {
		p.cached.Put(certificate.Data, &offered)
	} else if offered.hasProof && !cached.hasProof || offered.hasProof == cached.hasProof && offered.signerCount > cached.signerCount {
		*cached = offered
	}
}

// List returns the cached certificates, highest slot first, then in the order cached.
func (p *CertificatePool) List() (certificates []*types.Certificate) {
	clockSlot := p.GetClockSlot()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for data, cached := range p.cached.All() {
		if types.IsOlder(data.Slot, clockSlot, types.MaxCertificateAge) {
			p.cached.Delete(data)
		} else {
			certificates = append(certificates, cached.certificate)
		}
	}
	slices.SortStableFunc(certificates, func(a, b *types.Certificate) int { return cmp.Compare(b.Data.Slot, a.Data.Slot) })
	return certificates
}
