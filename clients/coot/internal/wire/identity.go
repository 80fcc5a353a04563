package wire

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// HelloTimeout is the time that the other side has to send its Hello.
const HelloTimeout = 5 * time.Second

// Identity is this node as other programs see it. It is safe for concurrent use.
type Identity struct {
	IdentityOptions
	// versionWarnings has the monotonic time of the last warning about each address.
	versionWarnings *lru.Cache[string, time.Duration]

	mutex       sync.Mutex
	credentials []types.SignedCredential
	// presented is an index into credentials. isRotating says that a peer's refusal has chosen it.
	presented          int
	isRotating         bool
	credentialsVersion [2]types.Root
	nextReadAt         time.Duration
	// refusals has the credentials that each peer has refused, the latest last, since the head state has had memberKey for the own member.
	refusals  *lru.Cache[types.EdKey, []types.SignedCredential]
	memberKey types.EdKey
}

// NewIdentity reads the credential file.
func NewIdentity(options IdentityOptions) (*Identity, error) {
	const maxWarnedAddresses, maxRefusingPeers = 1024, 1024
	identity := &Identity{IdentityOptions: options, versionWarnings: limits.NewCache[string, time.Duration](maxWarnedAddresses)}
	identity.refusals = limits.NewCache[types.EdKey, []types.SignedCredential](maxRefusingPeers)
	return identity, identity.RefreshCredential(false)
}

// GetPublicKey returns the node key.
func (i *Identity) GetPublicKey() types.EdKey { return types.EdKey(i.PrivateKey[ed25519.SeedSize:]) }

// CheckCredential checks a credential against the head state.
func (i *Identity) CheckCredential(holder *verify.CredentialHolder) error {
	if member := holder.Signed.Credential.Member; i.IsDenied(member) {
		return types.Reject("CRED-3", types.CodeUnknownMember, "member=%d is in --deny-members", member)
	}
	return holder.CheckCredential(i.Chain.Network, i.Chain.GetView().HeadState, i.Clock.Now())
}

// IsDenied reports whether the operator refuses a member's credentials.
func (i *Identity) IsDenied(member uint64) bool { return slices.Contains(i.DeniedMembers, member) }

// RefreshCredential selects the file's last credential that passes, or else its last. It reads the file once an epoch,
// and sooner if the members have changed or the credential has expired. After an error it chooses among the earlier content.
func (i *Identity) RefreshCredential(isReady bool) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	version, now := i.Chain.GetView().HeadState.GetCredentialsVersion(), i.Clock.Elapsed()
	if i.isRotating && isReady {
		i.isRotating, i.nextReadAt = false, 0
	}
	if now < i.nextReadAt && version == i.credentialsVersion && uint64(i.Clock.Now().Unix()) <= i.credentials[i.presented].Credential.ExpiryTime {
		return nil
	}
	credentials, err := i.ReadCredentials()
	if err == nil {
		i.credentials, i.presented = credentials, i.presented%len(credentials)
	}
	i.credentialsVersion, i.nextReadAt = version, now+i.Chain.Network.GetDuration(timing.SlotTimer(i.Chain.Network.SlotsPerEpoch)-timing.Slot/2)
	if i.isRotating {
		return err
	}
	i.presented = len(i.credentials) - 1
	for index, signed := range i.credentials {
		if i.CheckCredential(&verify.CredentialHolder{Signed: signed, Role: types.RoleNode, Subject: i.GetPublicKey()}) == nil {
			i.presented = index
		}
	}
	return err
}

// RotateCredential presents the file's next credential after a peer has refused one. A syncing node's state may be older than a key rotation.
func (i *Identity) RotateCredential(refused types.SignedCredential) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.credentials[i.presented] == refused {
		i.presented, i.isRotating = (i.presented+1)%len(i.credentials), true
	}
}

// refreshRefusals first forgets all refusals if the own member's key has changed. The caller holds the mutex.
func (i *Identity) refreshRefusals(peer types.EdKey) []types.SignedCredential {
	members, member := i.Chain.GetView().HeadState.Members, i.credentials[i.presented].Credential.Member
	if member < uint64(len(members)) && members[member].PublicKey != i.memberKey {
		i.memberKey = members[member].PublicKey
		i.refusals.Purge()
	}
	refusals, _ := i.refusals.Get(peer)
	return refusals
}

// NoteRefusal records that a peer has refused a credential, and reports whether the file has one that it has not refused.
func (i *Identity) NoteRefusal(peer types.EdKey, refused types.SignedCredential) (hasUntried bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	refusals := append(slices.DeleteFunc(i.refreshRefusals(peer), func(earlier types.SignedCredential) bool {
		return earlier == refused || !slices.Contains(i.credentials, earlier)
	}), refused)
	i.refusals.Add(peer, refusals)
	return slices.ContainsFunc(i.credentials, func(signed types.SignedCredential) bool { return !slices.Contains(refusals, signed) })
}

// GetCredentialFor returns the credential after the one that a peer refused last, because that peer may know of a key rotation
// that the head state lacks. Without a refusal it is GetCredential.
func (i *Identity) GetCredentialFor(peer types.EdKey) types.SignedCredential {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if refusals := i.refreshRefusals(peer); len(refusals) > 0 {
		if index := slices.Index(i.credentials, refusals[len(refusals)-1]); index >= 0 {
			return i.credentials[(index+1)%len(i.credentials)]
		}
	}
	return i.credentials[i.presented]
}

// GetCredential returns the credential that the node presents.
func (i *Identity) GetCredential() types.SignedCredential {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.credentials[i.presented]
}

// GetMember returns the node's own member.
func (i *Identity) GetMember() uint64 { return i.GetCredential().Credential.Member }

// WarnOfWireVersion logs, at most once an epoch for each address, that a program speaks another wire version (NET-VERSION-1).
func (i *Identity) WarnOfWireVersion(address string) {
	now, epoch := i.Clock.Elapsed(), i.Chain.Network.GetEpochDuration()
	if warnedAt, hasWarned := i.versionWarnings.Get(address); !hasWarned || now >= warnedAt+epoch {
		i.versionWarnings.Add(address, now)
		i.Logger.Warn("a peer does not support wire version 2", "address", address)
	}
}

// IsDialable reports whether the node may dial an address that another member has named.
// A node on a real network must not be made to connect to its own host's services (FORWARD-2).
func (i *Identity) IsDialable(address netip.Addr) bool {
	ownHost, _, _ := net.SplitHostPort(i.DirectAddress)
	address = address.Unmap()
	return IsLoopbackHost(ownHost) || !address.IsLoopback() && !address.IsLinkLocalUnicast() && !address.IsUnspecified()
}

// IsLoopbackHost reports whether a host is localhost or a loopback address.
func IsLoopbackHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

// NewHello returns this node's Hello.
func (i *Identity) NewHello() *types.Hello {
	return &types.Hello{
		GenesisRoot: i.Chain.Network.GenesisRoot, Config: i.Chain.Network.Config, Credential: i.GetCredential(), HighestVersion: types.HighestVersion,
		Client: []byte(i.Client), PeerAddress: []byte(i.PeerAddress), DirectAddress: []byte(i.DirectAddress),
	}
}

// NewGoodbye returns a Goodbye with a message within the limit.
func NewGoodbye(reason uint8, message string) *types.Goodbye {
	return &types.Goodbye{Reason: reason, Message: LimitText(message)}
}

// NewCredentialGoodbye returns the Goodbye for a failed credential check.
func NewCredentialGoodbye(err error) *types.Goodbye {
	return NewGoodbye(types.GoodbyeBadCredential, string(types.GetCode(err)))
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

// IdentityOptions are the settings and dependencies of an Identity.
type IdentityOptions struct {
	Chain                              *chain.Chain
	Clock                              clock.Clock
	Logger                             *slog.Logger
	PrivateKey                         ed25519.PrivateKey
	Client, PeerAddress, DirectAddress string
	// DeniedMembers is --deny-members.
	DeniedMembers []uint64
	// ReadCredentials returns the non-empty content of the credential file.
	ReadCredentials func() ([]types.SignedCredential, error)
	// IsBlocked reports the keys that fault injection cuts off.
	IsBlocked func(types.EdKey) bool
}
