package identity

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Identity is the node's key, credentials and addresses. It is safe for concurrent use once the
// exported fields are set.
type Identity struct {
	PrivateKey ed25519.PrivateKey
	PublicKey  types.EdKey
	// Client is "name/version".
	Client                     string
	PeerAddress, DirectAddress string
	Chain                      *chain.Chain

	credentialPath string
	mutex          sync.Mutex
	credentials    []wire.CredentialChecker
	// members is the registry at the time when the credential file was read.
	members []types.Member
}

// ReadIdentity reads the node key and the credentials.
func ReadIdentity(flags *config.Config, client string) (*Identity, error) {
	key, err := config.ReadNodeKey(flags.NodeKeyPath)
	if err != nil {
		return nil, err
	}
	identity := &Identity{PrivateKey: key, PublicKey: types.EdKey(key[ed25519.SeedSize:]), Client: client, credentialPath: flags.CredentialPath}
	return identity, identity.readCredentials()
}

func (i *Identity) readCredentials() error {
	credentials, err := config.ReadCredentials(i.credentialPath)
	if err != nil {
		return err
	}
	i.credentials = nil
	for _, credential := range credentials {
		i.credentials = append(i.credentials, wire.CredentialChecker{Signed: credential, Role: wire.RoleNode, Subject: i.PublicKey})
	}
	return nil
}

// Check checks a credential against the head state.
func (i *Identity) Check(checker *wire.CredentialChecker) error {
	return checker.Check(&i.Chain.Rules.Domains, i.Chain.GetView().HeadState, i.Chain.Clock.NowMs())
}

// ChooseCredential returns the first credential that passes on the head state, or else the last
// one and its error. It reads the file again after a member's key has changed.
func (i *Identity) ChooseCredential() (credential wire.SignedCredential, err error) {
	members := i.Chain.GetView().HeadState.Core.Members
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.members != nil && !slices.EqualFunc(members, i.members, func(a, b types.Member) bool { return a.PublicKey == b.PublicKey }) {
		if err := i.readCredentials(); err != nil {
			i.Chain.Logger.Warn("keeping the credentials that were read before", "error", err)
		}
	}
	i.members = members
	for index := range i.credentials {
		credential, err = i.credentials[index].Signed, i.Check(&i.credentials[index])
		if err == nil {
			break
		}
	}
	return credential, err
}

// BuildHello returns this node's Hello.
func (i *Identity) BuildHello() *wire.Hello {
	credential, _ := i.ChooseCredential() // A peer with a newer state may accept one that fails here.
	return &wire.Hello{
		GenesisRoot: i.Chain.Rules.GenesisRoot, Config: i.Chain.Rules.Config, Credential: credential,
		Client: []byte(i.Client[:min(len(i.Client), 64)]), PeerAddress: []byte(i.PeerAddress), DirectAddress: []byte(i.DirectAddress),
	}
}

// GetMember returns the member of the node's credential.
func (i *Identity) GetMember() uint64 { return i.BuildHello().Credential.Credential.Member }
