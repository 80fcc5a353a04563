package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
)

const defaultCredentialLifetime = 365 * 24 * time.Hour

// memberKeyFlags select the member that signs.
type memberKeyFlags struct {
	command *cobra.Command
	keyPath string
	index   uint64
}

func addMemberKeyFlags(command *cobra.Command) *memberKeyFlags {
	flags := &memberKeyFlags{command: command}
	command.Flags().StringVar(&flags.keyPath, "member-key", "", "`file` with the member's key (default with --devnet: the devnet's)")
	addDecimalFlag(command, &flags.index, "member", "the member's `index` (default: the member that has that key)")
	return flags
}

func (f *memberKeyFlags) hasIndex() bool { return f.command.Flags().Changed("member") }

// readMemberKey returns the member and its key. Without --member it looks the key up in core or,
// if that is nil, in the genesis.
func (f *memberKeyFlags) readMemberKey(c *connection, core *types.StateCore) (member uint64, key ed25519.PrivateKey, err error) {
	if f.keyPath == "" {
		if c.devnet == nil || !f.hasIndex() {
			return 0, nil, errors.New("expected --member-key FILE, or --devnet DIR with --member INDEX")
		}
		return f.index, c.devnet.Seed.DeriveMemberKey(f.index), nil
	}
	if key, err = genesis.ReadKeyFile(f.keyPath, c.network.Config); err != nil {
		return 0, nil, err
	}
	publicKey := ed25519.GetPublicKey(key)
	if f.hasIndex() {
		return f.index, key, nil
	}
	if core != nil {
		member, isFound := governance.FindMember(core, publicKey)
		if !isFound {
			return 0, nil, fmt.Errorf("no active member has the key in %s, %s", f.keyPath, publicKey)
		}
		return member, key, nil
	}
	genesisInput, err := c.network.ReadGenesis()
	if err != nil {
		return 0, nil, err
	}
	index := slices.IndexFunc(genesisInput.Members, func(member types.GenesisMember) bool { return member.PublicKey == publicKey })
	if index < 0 {
		return 0, nil, fmt.Errorf("no founding member has the key in %s, %s; for a later member or key, add --member INDEX, which `governance status` shows", f.keyPath, publicKey)
	}
	return uint64(index), key, nil
}

// newIssuer returns the member as an issuer of credentials that last for lifetime.
func (f *memberKeyFlags) newIssuer(c *connection, lifetime time.Duration) (credential.Issuer, error) {
	member, key, err := f.readMemberKey(c, nil)
	if err != nil {
		return credential.Issuer{}, err
	}
	expiryTime, err := getExpiryTime(lifetime)
	return credential.Issuer{Member: member, Key: key, GenesisRoot: c.network.GenesisRoot, ExpiryTime: uint64(expiryTime.Unix())}, err
}

func addLifetimeFlag(command *cobra.Command, defaultValue time.Duration) *time.Duration {
	return command.Flags().Duration("valid-for", defaultValue, "the time until it expires")
}

func getExpiryTime(lifetime time.Duration) (time.Time, error) {
	if lifetime <= 0 {
		return time.Time{}, fmt.Errorf("valid-for=%s, expected a positive duration", lifetime)
	}
	return time.Now().Add(lifetime), nil
}

// publicKeyValue is a flag with an Ed25519 public key.
type publicKeyValue types.EdKey

func (v *publicKeyValue) String() string        { return "" }
func (v *publicKeyValue) Type() string          { return "0x-key" }
func (v *publicKeyValue) Set(text string) error { return (*types.EdKey)(v).UnmarshalText([]byte(text)) }

func addPublicKeyFlag(command *cobra.Command, target *types.EdKey, usage string) {
	command.Flags().Var((*publicKeyValue)(target), "public-key", usage)
	requireFlags(command, "public-key")
}
