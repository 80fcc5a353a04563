package node

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Identity is a node's key and credentials, and its checks of others' credentials.
type Identity struct {
	Key types.EdKey

	node       *Node
	privateKey ed25519.PrivateKey
	hello      atomic.Pointer[wire.Hello]

	credentialMutex sync.Mutex // Guards the fields below.
	credentials     []wire.SignedCredential
	// refusalCount is how many of its credentials peers have refused while the node was syncing.
	refusalCount int
}

// GetHello returns the node's Hello.
func (i *Identity) GetHello() *wire.Hello { return i.hello.Load() }

// IsBlocked reports a key that fault injection cuts off.
func (i *Identity) IsBlocked(key types.EdKey) bool { return i.node.Faults.IsBlocked(key) }

// CheckCredential checks a credential against the head state and --deny-members.
func (i *Identity) CheckCredential(credential *wire.SignedCredential, role uint8, subject [32]byte) error {
	n, member := i.node, credential.Credential.Member
	core := &n.snapshot.Load().HeadCore
	// A member that has left may still fetch its closing statement from its own node (API-AUTH-1).
	isOwnToken := role == wire.RoleToken && member == i.GetHello().GetMember()
	isActive := (core.IsActiveMember(member) || isOwnToken) && !slices.Contains(n.Options.DeniedMembers, member)
	if member < uint64(len(core.Members)) && isActive != core.IsActiveMember(member) {
		core = &types.StateCore{Members: slices.Clone(core.Members), Revocations: core.Revocations}
		core.Members[member].IsActive = isActive
	}
	return wire.CheckCredential(n.Network, core, credential, role, subject, n.GetTimeMs())
}

// reloadCredentials reads the credential file and selects the one to present.
func (i *Identity) reloadCredentials() error {
	credentials, err := options.ReadCredentials(i.node.Options.CredentialFile)
	if err != nil {
		return err
	}
	i.credentialMutex.Lock()
	defer i.credentialMutex.Unlock()
	i.credentials = credentials
	i.selectCredential()
	return nil
}

// HandleCredentialRefused makes a syncing node, whose state may be older than a key rotation, present
// its next credential.
func (i *Identity) HandleCredentialRefused(sent *wire.Hello) {
	i.credentialMutex.Lock()
	defer i.credentialMutex.Unlock()
	if sent.Credential == i.GetHello().Credential && len(i.credentials) > 1 {
		i.refusalCount++
		i.selectCredential()
	}
}

func (i *Identity) selectCredential() {
	n, selected := i.node, len(i.credentials)-1
	var err error
	for index := selected; index >= 0; index-- {
		err = i.CheckCredential(&i.credentials[index], wire.RoleNode, i.Key)
		if err == nil {
			selected = index
			break
		}
	}
	if err != nil {
		n.Logger.Warn("no credential of this node passes on its head state", "error", err)
	}
	if n.snapshot.Load().State != syncer.StateSyncing {
		i.refusalCount = 0
	}
	i.hello.Store(&wire.Hello{
		GenesisRoot: n.Network.GenesisRoot, Config: n.Network.Config, Credential: i.credentials[(selected+i.refusalCount)%len(i.credentials)],
		Client: []byte(n.Client[:min(len(n.Client), 64)]), HighestVersion: types.LatestVersion,
		PeerAddress: []byte(joinAddress(n.Options.AdvertiseAddress, n.Options.Port)), DirectAddress: []byte(joinAddress(n.Options.AdvertiseAddress, n.Options.DirectPort)),
	})
}
