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
	fetchTimeout = 5 * time.Second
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

// snapshot caches the certificates that pass on one state, so a signature is verified once a second and not for each request.
type snapshot struct {
	core      *types.StateCore
	fetchedAt time.Time
	verified  *lru.Cache[string, types.Credential] // By the certificate's DER.
}

func newRegistry(genesisRoot types.Root) *registry {
	return &registry{genesisRoot: genesisRoot, loaded: make(chan struct{})}
}

// refreshSnapshot never goes back to an older state, in which a revoked credential would pass again.
func (r *registry) refreshSnapshot(ctx context.Context, fetch func(context.Context) (*types.StateCore, error)) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	core, err := fetch(ctx)
	previous := r.snapshot.Load()
	if err != nil || previous != nil && core.Position.IsBefore(previous.core.Position) {
		return err
	}
	verified, _ := lru.New[string, types.Credential](maxCachedCertificateCount) // It fails only for a size below 1.
	r.snapshot.Store(&snapshot{core, time.Now(), verified})
	if previous == nil {
		close(r.loaded)
	}
	return nil
}

// waitUntilLoaded delays the first connections after a start, instead of failing them.
func (r *registry) waitUntilLoaded(ctx context.Context) error {
	select {
	case <-r.loaded:
		return nil
	case <-ctx.Done():
		return errNoRegistry
	}
}

// authenticateMember returns the member of the first credential that passes, or the error of the last one.
func (r *registry) authenticateMember(presented *x509.Certificate) (member uint64, err error) {
	current, now := r.snapshot.Load(), time.Now()
	if current == nil || now.Sub(current.fetchedAt) > maxRegistryAge {
		return 0, errNoRegistry
	}
	if cached, exists := current.verified.Get(string(presented.Raw)); exists && uint64(now.Unix()) <= cached.ExpiryTime {
		return cached.Member, nil
	}
	subject, credentials, err := parseCertificate(presented)
	for _, signed := range credentials {
		err = credential.Verify(signed, credential.Holder{Role: types.RoleGateway, Subject: subject}, uint64(now.UnixMilli()), current.core, r.genesisRoot)
		if err == nil {
			current.verified.Add(string(presented.Raw), signed.Credential)
			return signed.Credential.Member, nil
		}
	}
	return 0, fmt.Errorf("check the gateway credential: %w", err)
}
