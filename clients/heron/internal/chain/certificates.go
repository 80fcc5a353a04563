package chain

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxCertificates covers 8 slots of 31 segments, or 33 slots of 7. A builder needs only the highest.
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

func (p *CertificatePool) addCertificate(certificate *types.Certificate, committee *state.Committee) {
	offered := cachedCertificate{certificate, committee.IsProof(&certificate.Commit), certificate.Commit.Bits.Count() + certificate.Plain.Bits.Count()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cached, isCached := p.cached.Get(certificate.Data); !isCached {
		p.cached.Put(certificate.Data, &offered)
	} else if offered.hasProof && !cached.hasProof || offered.hasProof == cached.hasProof && offered.signerCount > cached.signerCount {
		*cached = offered
	}
}

// FindByBlock returns the first cached certificate for the block with root, or nil.
func (p *CertificatePool) FindByBlock(root types.Root) *types.Certificate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for data, cached := range p.cached.All() {
		if data.BlockRoot == root {
			return cached.certificate
		}
	}
	return nil
}

// ListFunc returns the cached certificates whose data satisfies isMatch, highest position first, then in the order cached.
func (p *CertificatePool) ListFunc(isMatch func(*types.VoteData) bool) (certificates []*types.Certificate) {
	// isMatch may take other locks.
	certificates = slices.DeleteFunc(p.listUnexpired(), func(certificate *types.Certificate) bool { return !isMatch(&certificate.Data) })
	slices.SortStableFunc(certificates, func(a, b *types.Certificate) int { return b.Data.Position.Compare(a.Data.Position) })
	return certificates
}

func (p *CertificatePool) listUnexpired() []*types.Certificate {
	clockSlot := p.GetClockSlot()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	certificates := make([]*types.Certificate, 0, p.cached.Len())
	for _, cached := range p.cached.All() {
		if data := &cached.certificate.Data; types.IsOlder(data.Position.GetSlot(), clockSlot, types.MaxCertificateAge) {
			p.cached.Delete(*data)
		} else {
			certificates = append(certificates, cached.certificate)
		}
	}
	return certificates
}
