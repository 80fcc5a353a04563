package node

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/lru"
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
	// peerRefusals has what each peer has refused since the head state has memberKey as the own member's key.
	peerRefusals *lru.Cache[types.EdKey, peerRefusal]
	memberKey    types.EdKey
	// refusingMembers have taken the own member for unknown since the node was last ready (API-AUTH-3).
	refusingMembers map[uint64]bool
}

const (
	maxRefusingPeers = 1024
	// departureSlots is how long a departing peer is served after its removal is finalized (CRED-6).
	departureSlots = 8
)

type peerRefusal struct {
	lastCredential wire.SignedCredential
	count          int
}

// GetHello returns the node's Hello.
func (i *Identity) GetHello() *wire.Hello { return i.hello.Load() }

// IsBlocked reports a key that fault injection cuts off.
func (i *Identity) IsBlocked(key types.EdKey) bool { return i.node.Faults.IsBlocked(key) }

// GetPeerHello implements p2p.Handler. A peer that has refused a credential gets the next one.
func (i *Identity) GetPeerHello(key types.EdKey) *wire.Hello {
	i.credentialMutex.Lock()
	defer i.credentialMutex.Unlock()
	hello := *i.GetHello()
	refusal, found := i.peerRefusals.Get(key)
	if index := slices.Index(i.credentials, refusal.lastCredential); found && index >= 0 {
		hello.Credential = i.credentials[(index+1)%len(i.credentials)]
	}
	return &hello
}

// CheckCredential checks a credential against the head state and --deny-members.
func (i *Identity) CheckCredential(credential *wire.SignedCredential, role uint8, subject [32]byte) error {
	// A member that has left may still fetch its closing statement from its own node (API-AUTH-1).
	isOwnToken := role == wire.RoleToken && credential.Credential.Member == i.GetHello().GetMember()
	return i.checkOnHead(credential, role, subject, isOwnToken)
}

// IsDeparting implements p2p.Handler.
func (i *Identity) IsDeparting(credential *wire.SignedCredential, key types.EdKey) bool {
	n, member := i.node, credential.Credential.Member
	snapshot := n.snapshot.Load()
	hasDeparted := snapshot.IsRemovalFinalized(member) && time.Since(snapshot.removalTimes[member]) > n.Network.GetDuration(departureSlots)
	return snapshot.IsReady() && !hasDeparted && i.checkOnHead(credential, wire.RoleNode, key, true) == nil
}

// IsRemovalFinalized reports whether the finalized state has member, and has it as not active.
func (s *Snapshot) IsRemovalFinalized(member uint64) bool {
	return member < uint64(len(s.FinalizedMembers)) && !s.FinalizedMembers[member].IsActive
}

// updateRemovalTimes continues the removalTimes of old in a snapshot that is not published yet.
func (s *Snapshot) updateRemovalTimes(old *Snapshot) {
	if !old.IsReady() || !s.IsReady() { // A removal that sync passes may be old.
		return
	}
	s.removalTimes = map[uint64]time.Time{}
	maps.Copy(s.removalTimes, old.removalTimes)
	for member := range uint64(len(s.FinalizedMembers)) {
		if s.IsRemovalFinalized(member) && !old.IsRemovalFinalized(member) {
			s.removalTimes[member] = time.Now()
		}
	}
}

func (i *Identity) checkOnHead(credential *wire.SignedCredential, role uint8, subject [32]byte, allowsInactive bool) error {
	n, member := i.node, credential.Credential.Member
	core := &n.snapshot.Load().HeadCore
	isActive := (core.IsActiveMember(member) || allowsInactive) && !slices.Contains(n.Options.DeniedMembers, member)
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

// HandleCredentialRefused implements p2p.Handler. The node's state may be older than a key rotation, so it
// presents its next credential to that peer, and while it is syncing to everyone.
func (i *Identity) HandleCredentialRefused(key types.EdKey, sent *wire.Hello) bool {
	i.credentialMutex.Lock()
	defer i.credentialMutex.Unlock()
	if sent.Credential == i.GetHello().Credential && len(i.credentials) > 1 {
		i.refusalCount++
		i.selectCredential()
	}
	refusal, _ := i.peerRefusals.Get(key)
	i.peerRefusals.Add(key, peerRefusal{sent.Credential, refusal.count + 1})
	return refusal.count+1 < len(i.credentials)
}

// HandleMemberRefused implements p2p.Handler.
func (i *Identity) HandleMemberRefused(peerMember uint64) {
	i.credentialMutex.Lock()
	defer i.credentialMutex.Unlock()
	if !i.node.snapshot.Load().IsReady() {
		i.refusingMembers[peerMember] = true
	}
}

func (i *Identity) clearRefusingMembers() {
	i.credentialMutex.Lock()
	defer i.credentialMutex.Unlock()
	clear(i.refusingMembers)
}

// IsOwnMemberRemoved reports whether the finalized state or the peers' refusals show that the node's member is not active (API-AUTH-3).
func (i *Identity) IsOwnMemberRemoved(snapshot *Snapshot) bool {
	ownMember, voters := i.GetHello().GetMember(), snapshot.HeadSchedule.Committee
	i.credentialMutex.Lock()
	isRefused := syncer.ExceedsThird(syncer.SumStake(voters, i.refusingMembers), voters.GetActiveStake())
	i.credentialMutex.Unlock()
	return snapshot.IsRemovalFinalized(ownMember) ||
		isRefused && !slices.ContainsFunc(i.node.Host.ListStatuses(), func(status wire.PeerStatus) bool { return status.IsLive && status.Member != ownMember })
}

// resetPeerRefusals forgets the peers' refusals if the key of member has changed in the head state.
func (i *Identity) resetPeerRefusals(member uint64) {
	var memberKey types.EdKey
	if members := i.node.snapshot.Load().HeadCore.Members; member < uint64(len(members)) {
		memberKey = members[member].PublicKey
	}
	if i.peerRefusals == nil || memberKey != i.memberKey {
		i.peerRefusals, i.memberKey = lru.New[types.EdKey, peerRefusal](maxRefusingPeers), memberKey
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
	if !n.snapshot.Load().State.IsCatchingUp() {
		i.refusalCount = 0
	}
	i.resetPeerRefusals(i.credentials[selected].Credential.Member)
	i.hello.Store(&wire.Hello{
		GenesisRoot: n.Network.GenesisRoot, Config: n.Network.Config, Credential: i.credentials[(selected+i.refusalCount)%len(i.credentials)],
		Client: []byte(n.Client[:min(len(n.Client), 64)]), HighestVersion: types.LatestVersion,
		PeerAddress:   []byte(joinAddress(n.Options.AdvertiseAddress, n.Options.Port)),
		DirectAddress: []byte(joinAddress(n.Options.AdvertiseAddress, n.Options.DirectPort)),
	})
}
