package main

import (
	"crypto"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// memberKeyFlags select the member that signs.
type memberKeyFlags struct {
	command *cobra.Command
	keyPath string
	index   uint64
	// key caches the content of keyPath, because opening it may derive a key or log in to a device.
	key crypto.Signer
}

func addMemberKeyFlags(command *cobra.Command) *memberKeyFlags {
	flags := &memberKeyFlags{command: command}
	command.Flags().StringVar(&flags.keyPath, "member-key", "", "`file` with the member's key (default with --devnet: the devnet's)")
	addDecimalFlag(command, &flags.index, "member", "the member's `index` (default: the member that has that key)")
	return flags
}

func (f *memberKeyFlags) hasIndex() bool { return f.command.Flags().Changed("member") }

func (f *memberKeyFlags) openKey(c *connection) (err error) {
	if f.key == nil {
		f.key, err = genesis.OpenMemberKey(f.keyPath, c.network.Config)
	}
	return err
}

// readMemberKey returns the member and its key. Without --member it looks the key up in core.
func (f *memberKeyFlags) readMemberKey(c *connection, core *types.StateCore) (member uint64, key crypto.Signer, err error) {
	if f.keyPath == "" {
		if c.devnet == nil || !f.hasIndex() {
			return 0, nil, errors.New("expected --member-key FILE, or --devnet DIR with --member INDEX")
		}
		return f.index, c.devnet.Seed.DeriveMemberKey(f.index), nil
	}
	err = f.openKey(c)
	if err != nil || f.hasIndex() {
		return f.index, f.key, err
	}
	publicKey := keys.GetPublicKey(f.key)
	member, isFound := governance.FindMember(core, publicKey)
	if !isFound {
		return 0, nil, fmt.Errorf("at slot %d no active member has the key in %s, %s; "+
			"for a later member or key, add --member INDEX, which `governance status` shows", core.Position.GetSlot(), f.keyPath, publicKey)
	}
	return member, f.key, nil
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
