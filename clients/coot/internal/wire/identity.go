package wire

import (
	"crypto/ed25519"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// HelloTimeout is the time that the other side has to send its Hello.
const HelloTimeout = 5 * time.Second

// Identity is this node as other programs see it. It is safe for concurrent use once its fields are set.
type Identity struct {
	Chain                              *chain.Chain
	Clock                              clock.Clock
	PrivateKey                         ed25519.PrivateKey
	Client, PeerAddress, DirectAddress string
	// ReadCredentials returns the non-empty content of the credential file.
	ReadCredentials func() ([]types.SignedCredential, error)
	// IsBlocked reports the keys that fault injection cuts off.
	IsBlocked func(types.EdKey) bool

	mutex              sync.Mutex
	holder             verify.CredentialHolder
	credentialsVersion [2]types.Root
}

// GetPublicKey returns the node key.
func (i *Identity) GetPublicKey() types.EdKey { return types.EdKey(i.PrivateKey[ed25519.SeedSize:]) }

// CheckCredential checks a credential against the head state.
func (i *Identity) CheckCredential(holder *verify.CredentialHolder) error {
	return holder.Check(i.Chain.Network, i.Chain.GetView().HeadState, i.Clock.Now())
}

// RefreshCredential selects the first credential of the file that passes, or else the last.
// It reads the file only if the members have changed or the current credential fails.
func (i *Identity) RefreshCredential() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	version := i.Chain.GetView().HeadState.GetCredentialsVersion()
	if version == i.credentialsVersion && i.CheckCredential(&i.holder) == nil {
		return nil
	}
	credentials, err := i.ReadCredentials()
	for _, signed := range credentials {
		i.holder, i.credentialsVersion = verify.CredentialHolder{Signed: signed, Role: types.RoleNode, Subject: i.GetPublicKey()}, version
		if i.CheckCredential(&i.holder) == nil {
			break
		}
	}
	return err
}

// GetCredential returns the credential that the node presents.
func (i *Identity) GetCredential() types.SignedCredential {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.holder.Signed
}

// GetSubnet returns the node's own subnet (NET-PEERS-1).
func (i *Identity) GetSubnet() uint64 {
	return i.Chain.Network.GetSubnet(i.GetCredential().Credential.Member)
}

// EncodeHello returns the payload of this node's Hello.
func (i *Identity) EncodeHello() []byte {
	return types.Encode(&types.Hello{
		GenesisRoot: i.Chain.Network.GenesisRoot, Config: i.Chain.Network.Config, Credential: i.GetCredential(),
		Client: []byte(i.Client), PeerAddress: []byte(i.PeerAddress), DirectAddress: []byte(i.DirectAddress),
	})
}

// NewGoodbye returns a Goodbye with a message within the limit.
func NewGoodbye(reason uint8, message string) *types.Goodbye {
	return &types.Goodbye{Reason: reason, Message: LimitText(message)}
}

// NewCredentialGoodbye returns the Goodbye for a failed credential check.
func NewCredentialGoodbye(err error) *types.Goodbye {
	return NewGoodbye(types.GoodbyeBadCredential, types.GetCode(err))
}

var upperCaseLetter = regexp.MustCompile(`\B[A-Z]`)

// CheckNetwork implements the first part of NET-SESSION-2. It returns nil if the Hello is for this chain.
func (i *Identity) CheckNetwork(hello *types.Hello) *types.Goodbye {
	describe := func(field string, remote, local any) *types.Goodbye {
		if currency, isCurrency := remote.([3]byte); isCurrency {
			remote, local = fmt.Sprintf("%q", currency), fmt.Sprintf("%q", local)
		}
		return NewGoodbye(types.GoodbyeWrongNetwork, fmt.Sprintf("%s=%v, expected %v", field, remote, local))
	}
	remote, local := reflect.ValueOf(hello.Config), reflect.ValueOf(i.Chain.Network.Config)
	for index := range local.NumField() {
		if !remote.Field(index).Equal(local.Field(index)) {
			field := strings.ToLower(upperCaseLetter.ReplaceAllString(local.Type().Field(index).Name, "_$0"))
			return describe(field, remote.Field(index).Interface(), local.Field(index).Interface())
		}
	}
	if hello.GenesisRoot != i.Chain.Network.GenesisRoot {
		return describe("genesis_root", hello.GenesisRoot, i.Chain.Network.GenesisRoot)
	}
	return nil
}
