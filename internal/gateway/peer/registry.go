package peer

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// fetchTimeout lets a fetch leave two nodes that do not answer.
	fetchTimeout = 15 * time.Second
	// maxRegistryAge bounds how long a gateway that is cut off from its nodes can miss a revocation.
	maxRegistryAge = time.Minute
	// maxCachedCertificateCount is above four gateways for each of 256 members, and takes about 2 MiB.
	maxCachedCertificateCount = 2048
)

var errNoRegistry = errors.New("no node has served a proved member registry in the last minute")

// registry applies CRED-1 to CRED-5 without I/O.
type registry struct {
	genesisRoot types.Root
	snapshot    atomic.Pointer[snapshot] // Only refreshSnapshot writes it.
	loaded      chan struct{}            // It is closed once there is a snapshot.
}

// snapshot caches the certificates that pass on its states, so a signature is verified once a second and not for each request.
type snapshot struct {
	core *types.StateCore
	// heads are the unproved states after core, one for each node. They can only refuse a credential.
	heads     []*types.StateCore
	fetchedAt time.Time
	verified  *lru.Cache[string, types.Credential] // By the certificate's DER.
	replaced  chan struct{}                        // It is closed once the registry has the next snapshot.
}

func newRegistry(genesisRoot types.Root) *registry {
	return &registry{genesisRoot: genesisRoot, loaded: make(chan struct{})}
}

// refreshSnapshot never goes back to an older state, in which a revoked credential would pass again.
// If only options.FetchHeads fails, the proved state applies, but the snapshot keeps its heads and its age.
func (r *registry) refreshSnapshot(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	core, err := options.FetchRegistry(ctx)
	if err != nil {
		return err
	}
	previous := r.snapshot.Load()
	if previous != nil && core.Position.IsBefore(previous.core.Position) {
		return fmt.Errorf("the state has position=%d, expected at least %d", core.Position, previous.core.Position)
	}
	next := &snapshot{core: core, fetchedAt: time.Now(), replaced: make(chan struct{})}
	next.verified, _ = lru.New[string, types.Credential](maxCachedCertificateCount) // It fails only for a size below 1.
	var heads []*types.StateCore
	if options.FetchHeads != nil {
		heads, err = options.FetchHeads(ctx, core.Position)
	}
	if err != nil && previous == nil {
		return err
	}
	if err != nil {
		heads, next.fetchedAt = previous.heads, previous.fetchedAt
	}
	for _, head := range heads {
		if head.Position.IsAfter(core.Position) {
			next.heads = append(next.heads, head)
		}
	}
	r.snapshot.Store(next)
	if previous == nil {
		close(r.loaded)
	} else {
		close(previous.replaced)
	}
	return err
}

// waitUntilLoaded delays the first connections after a start, instead of failing them.
func (r *registry) waitUntilLoaded(ctx context.Context) error {
	select {
	case <-r.loaded:
	case <-ctx.Done():
	}
	if r.snapshot.Load() == nil {
		return errNoRegistry
	}
	return nil
}

// listMembers returns those of the proved state, or none before the first snapshot.
func (r *registry) listMembers() []types.Member {
	if current := r.snapshot.Load(); current != nil {
		return current.core.Members
	}
	return nil
}

// authenticateMember returns the member whose credential passes on the proved state, unless at least half of the heads refuse it.
// Among three nodes, one can thus neither hide a revocation nor invent one.
func (r *registry) authenticateMember(presented *x509.Certificate) (member uint64, err error) {
	current, now := r.snapshot.Load(), time.Now()
	if current == nil || now.Sub(current.fetchedAt) > maxRegistryAge {
		return 0, errNoRegistry
	}
	if cached, exists := current.verified.Get(string(presented.Raw)); exists && uint64(now.Unix()) <= cached.ExpiryTime {
		return cached.Member, nil
	}
	subject, credentials, err := parseCertificate(presented)
	var valid types.Credential
	if err == nil {
		valid, err = r.findValidCredential(subject, credentials, current.core)
	}
	if err != nil {
		return 0, fmt.Errorf("check the gateway credential: %w", err)
	}
	refusalCount := 0
	for _, head := range current.heads {
		atHead, err := r.findValidCredential(subject, credentials, head) // After a key rotation, another line passes.
		if err == nil && atHead.Member != valid.Member {
			err = fmt.Errorf("member=%d, expected %d", atHead.Member, valid.Member)
		}
		if err == nil {
			continue
		}
		if refusalCount++; 2*refusalCount >= len(current.heads) {
			return 0, fmt.Errorf("check the gateway credential at the head with position=%d: %w", head.Position, err)
		}
	}
	current.verified.Add(string(presented.Raw), valid)
	return valid.Member, nil
}

// findValidCredential returns the first of credentials that passes on core, or the error of the last one. credentials is not empty.
func (r *registry) findValidCredential(subject types.EdKey, credentials credentialList, core *types.StateCore) (_ types.Credential, err error) {
	for _, signed := range credentials {
		err = credential.Verify(signed, credential.Holder{Role: types.RoleGateway, Subject: subject}, uint64(time.Now().UnixMilli()), core, r.genesisRoot)
		if err == nil {
			return signed.Credential, nil
		}
	}
	return types.Credential{}, err
}

// findCurrentLine returns the index of the gateway's own credential that expires last among those that pass on the proved state,
// or did until they expired. Without one it returns the last index. lines is not empty.
func (r *registry) findCurrentLine(lines credentialList) int {
	current, selected, isFound := r.snapshot.Load(), len(lines)-1, false
	for index := 0; current != nil && index < len(lines); index++ {
		fields := lines[index].Credential
		holder := credential.Holder{Role: types.RoleGateway, Subject: fields.Subject}
		if (!isFound || fields.ExpiryTime > lines[selected].Credential.ExpiryTime) && credential.Verify(lines[index], holder, 0, current.core, r.genesisRoot) == nil {
			selected, isFound = index, true
		}
	}
	return selected
}

// checkMember returns an error unless presented has a valid credential of expected.
func (r *registry) checkMember(presented *x509.Certificate, expected uint64) error {
	member, err := r.authenticateMember(presented)
	if err == nil && member != expected {
		return fmt.Errorf("its credential is of member=%d, expected %d; correct that row of --peer-directory", member, expected)
	}
	return err
}

// waitUntilInvalid repeats checkMember on each snapshot, and returns its first error, or nil once closed is closed. It needs a snapshot.
func (r *registry) waitUntilInvalid(closed <-chan struct{}, presented *x509.Certificate, member uint64) error {
	for {
		current := r.snapshot.Load()
		if err := r.checkMember(presented, member); err != nil {
			return err
		}
		select {
		case <-current.replaced:
		case <-closed:
			return nil
		}
	}
}
