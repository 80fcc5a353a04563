package p2p

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

type datedConnection struct {
	network.Conn
	openedAt time.Time
	isClosed bool
}

func (c *datedConnection) Stat() network.ConnStats {
	return network.ConnStats{Stats: network.Stats{Opened: c.openedAt}}
}

func (c *datedConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestNewConnectionReplacesAnOldOneButNotASimultaneousOne(t *testing.T) {
	old, simultaneous, latest := &datedConnection{openedAt: time.Unix(0, 0)},
		&datedConnection{openedAt: time.Unix(59, 0)}, &datedConnection{openedAt: time.Unix(60, 0)}
	closeReplacedConnections([]network.Conn{old, simultaneous, latest}, latest)
	if !old.isClosed || simultaneous.isClosed || latest.isClosed {
		t.Fatalf("is_closed=%t, %t and %t, expected only the old connection", old.isClosed, simultaneous.isClosed, latest.isClosed)
	}
}

// isolatedEnvironment is that of a core without peers.
type isolatedEnvironment struct{ core.Environment }

func (isolatedEnvironment) GetPeerSources() (hasBootNode, hasBookEntry bool) { return false, false }

func (isolatedEnvironment) OnChainChange(_, _ *chain.View, _ *chain.Import) {}

func TestReadyNodePresentsItsNextCredentialOnlyToThePeerThatRefused(t *testing.T) {
	keys := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := core.New(core.Options{Chain: keys.OpenChain(t, vfs.NewMem(), chain.Options{}), Environment: isolatedEnvironment{}})
	c.Sync.NextTask()
	credential := wire.Credential{Role: wire.RoleNode, Subject: keys.GetPublicKey("node", 0), ExpiryTime: math.MaxUint64}
	signCredential := func(keyRole string) wire.SignedCredential {
		return wire.SignedCredential{Credential: credential, Signature: fixture.Sign(keys.GetKey(keyRole, 0), keys.Rules.Domains.Credential, &credential)}
	}
	current, next, path := signCredential("member"), signCredential("rotated"), filepath.Join(t.TempDir(), "credential")
	fixture.CheckError(t, os.WriteFile(path, fmt.Appendf(nil, "%x\n%x\n", ssz.Marshal(&current), ssz.Marshal(&next)), 0o600))
	own, err := identity.New(identity.Options{Chain: c.Chain.Reader, PrivateKey: keys.GetKey("node", 0), CredentialPath: path})
	fixture.CheckError(t, err)
	refusing := &session{key: types.EdKey{1}}
	refusing.presented.Store(&current)
	// The end of the bubble discards the timer of the next dial.
	synctest.Test(t, func(*testing.T) { (&Network{Options: Options{Core: c, Identity: own}}).handleRefusal(refusing) })
	if !c.IsReady() || own.BuildHelloFor(refusing.key).Credential != next || own.BuildHelloFor(types.EdKey{2}).Credential != current {
		t.Fatalf("is_ready=%t, expected a ready node that presents the next credential to the refusing peer only", c.IsReady())
	}
	refusing.presented.Store(&next)
	(&Network{Options: Options{Core: c, Identity: own}}).handleRefusal(refusing)
	if own.BuildHelloFor(refusing.key).Credential != current {
		t.Fatal("the file's last credential was refused, expected its first one next")
	}
}
