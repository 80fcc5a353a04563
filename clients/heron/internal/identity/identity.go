// Package identity holds a node's key, credentials and addresses, and checks those of others.
package identity

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Options configures New.
type Options struct {
	Chain          *chain.Reader
	PrivateKey     ed25519.PrivateKey
	CredentialPath string
	// Client is "name/version".
	Client        string
	AdvertiseHost string
	DeniedMembers []uint
}

// Identity is safe for concurrent use once the addresses are set.
type Identity struct {
	Options
	PublicKey types.EdKey
	Member    uint64
	// PeerAddress and DirectAddress are set when the ports listen.
	PeerAddress, DirectAddress string

	mutex       sync.Mutex
	credentials []wire.CredentialChecker
	// members and readSlot are the registry and the clock slot at the time when the credential file was read.
	members  []types.Member
	readSlot int64
	// refusalCount advances the credential that a syncing node presents; refusedAt is its latest change.
	refusalCount int
	refusedAt    time.Time
	// refusals holds what each peer has refused since the own member's key last changed.
	refusals *bounded.Map[types.EdKey, refusal]
	// versionWarnings holds the clock slot of the latest warning about each address.
	versionWarnings *bounded.Map[string, int64]
}

// refusal is the credential that a peer refused last, and the number of its refusals.
type refusal struct {
	credential wire.SignedCredential
	count      int
}

// New reads the credentials.
func New(options Options) (*Identity, error) {
	i := &Identity{Options: options, PublicKey: types.EdKey(options.PrivateKey[ed25519.SeedSize:]), versionWarnings: bounded.NewMap[string, int64](1024)}
	i.refusals = bounded.NewMap[types.EdKey, refusal](1024)
	if err := i.readCredentials(); err != nil {
		return nil, err
	}
	credential, err := i.ChooseCredential()
	if err != nil {
		i.Chain.Logger.Warn("the node's own credential fails on its head state", "error", err)
	}
	i.Member = credential.Credential.Member
	if i.Member >= types.MaxMembers {
		return nil, fmt.Errorf("--credential has member=%d, expected below %d", i.Member, types.MaxMembers)
	}
	return i, nil
}

func (i *Identity) readCredentials() error {
	i.members, i.readSlot = i.Chain.GetView().HeadState.Core.Members, i.Chain.GetClockSlot()
	credentials, err := config.ReadCredentials(i.CredentialPath)
	if err != nil {
		return err
	}
	i.credentials = nil
	for _, credential := range credentials {
		i.credentials = append(i.credentials, wire.CredentialChecker{Signed: credential, Role: wire.RoleNode, Subject: i.PublicKey})
	}
	return nil
}

// Sign signs with the node key.
func (i *Identity) Sign(message []byte) types.EdSignature {
	return types.EdSignature(ed25519.Sign(i.PrivateKey, message))
}

// CheckCredential checks a credential against the head state and --deny-members.
func (i *Identity) CheckCredential(checker *wire.CredentialChecker) error {
	checker.IsDenied = slices.Contains(i.DeniedMembers, uint(checker.Signed.Credential.Member))
	return checker.Check(&i.Chain.Rules.Domains, i.Chain.GetView().HeadState, i.Chain.Clock.NowMs())
}

// ChooseCredential returns the last credential that passes on the head state, or else the last one
// and its error. It reads the file again in each epoch and after a member's key has changed.
func (i *Identity) ChooseCredential() (wire.SignedCredential, error) {
	members, clockSlot := i.Chain.GetView().HeadState.Core.Members, i.Chain.GetClockSlot()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	hasNewKey := !slices.EqualFunc(members, i.members, func(a, b types.Member) bool { return a.PublicKey == b.PublicKey })
	if i.Member < uint64(min(len(members), len(i.members))) && members[i.Member].PublicKey != i.members[i.Member].PublicKey {
		i.refusals.Clear()
		i.refusalCount = 0
	}
	if hasNewKey || i.isEpochApart(clockSlot, i.readSlot) {
		if err := i.readCredentials(); err != nil {
			i.Chain.Logger.Warn("keeping the credentials that were read before", "error", err)
		}
	}
	chosen := len(i.credentials) - 1
	for index := range i.credentials {
		if i.CheckCredential(&i.credentials[index]) == nil {
			chosen = index
		}
	}
	checker := &i.credentials[(chosen+i.refusalCount)%len(i.credentials)]
	return checker.Signed, i.CheckCredential(checker)
}

func (i *Identity) isEpochApart(a, b int64) bool {
	return max(a-b, b-a) >= int64(i.Chain.Rules.Config.SlotsPerEpoch)
}

// RotateCredential makes a syncing node, whose state may predate a key rotation, present the file's
// next credential. Peers that were dialled together refuse together, which counts once.
func (i *Identity) RotateCredential(connectedAt time.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if connectedAt.After(i.refusedAt) {
		i.refusalCount++
		i.refusedAt = time.Now()
	}
}

// RecordRefusal makes BuildHelloFor present the file's next credential to peer. It reports whether
// the peer has yet to refuse one of the file's credentials.
func (i *Identity) RecordRefusal(peer types.EdKey, credential wire.SignedCredential) (hasUntried bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	previous, _ := i.refusals.Get(peer)
	i.refusals.Put(peer, refusal{credential, previous.count + 1})
	return previous.count+1 < len(i.credentials)
}

// BuildHelloFor is BuildHello for the peer port. The peer's state may have a key rotation that this node's lacks.
func (i *Identity) BuildHelloFor(peer types.EdKey) *wire.Hello {
	hello := i.BuildHello()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	refused, _ := i.refusals.Get(peer)
	if index := slices.IndexFunc(i.credentials, func(checker wire.CredentialChecker) bool { return checker.Signed == refused.credential }); index >= 0 {
		hello.Credential = i.credentials[(index+1)%len(i.credentials)].Signed
	}
	return hello
}

// EndRotation follows the node's becoming ready: its head state now tells which credential is valid.
func (i *Identity) EndRotation() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.refusalCount = 0
}

// BuildHello returns this node's Hello.
func (i *Identity) BuildHello() *wire.Hello {
	credential, _ := i.ChooseCredential() // A peer with a newer state may accept one that fails here.
	return &wire.Hello{
		GenesisRoot: i.Chain.Rules.GenesisRoot, Config: i.Chain.Rules.Config, Credential: credential, HighestVersion: uint64(types.HighestVersion),
		Client: []byte(i.Client[:min(len(i.Client), 64)]), PeerAddress: []byte(i.PeerAddress), DirectAddress: []byte(i.DirectAddress),
	}
}

// CheckDialTarget keeps an address that another member has supplied from reaching this host's own
// services, unless the whole network runs on this host (FORWARD-2).
func (i *Identity) CheckDialTarget(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	ipText, _, _ := strings.Cut(host, "%")
	ip := net.ParseIP(ipText)
	if !config.IsLoopback(i.AdvertiseHost) && (host == "" || config.IsLoopback(host) || ip.IsLinkLocalUnicast() || ip.IsUnspecified()) {
		return fmt.Errorf("FORWARD-2: address=%q is loopback, link-local or unspecified", address)
	}
	return nil
}

// WarnOfWireVersion logs, at most once an epoch for each address, that it runs another wire version (NET-VERSION-1).
func (i *Identity) WarnOfWireVersion(address string) {
	clockSlot := i.Chain.GetClockSlot()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if warnedSlot, hasWarned := i.versionWarnings.Get(address); !hasWarned || i.isEpochApart(clockSlot, warnedSlot) {
		i.versionWarnings.Put(address, clockSlot)
		i.Chain.Logger.Warn("a peer does not support wire version 2", "rule", "NET-VERSION-1", "address", address)
	}
}
