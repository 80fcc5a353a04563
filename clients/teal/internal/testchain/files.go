package testchain

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// WriteNodeFiles writes a network directory and a node's key and credential, and returns options
// that use directory for them and a subdirectory for the store.
func WriteNodeFiles(directory string, genesis []byte, genesisRoot types.Root, seed []byte, credential *wire.SignedCredential) (*options.Options, error) {
	var err error
	for name, data := range map[string][]byte{
		"genesis.ssz": genesis, "network.yaml": fmt.Appendf(nil, "format_version: 2\ngenesis_root: \"%#x\"\n", genesisRoot),
		"key": fmt.Appendf(nil, "%x", seed), "credential": fmt.Appendf(nil, "%x", ssz.Encode(credential)),
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), data, 0o600), os.Chmod(filepath.Join(directory, name), 0o600))
	}
	return &options.Options{
		NetworkDirectory: directory, DataDirectory: filepath.Join(directory, "data"),
		NodeKeyFile: filepath.Join(directory, "key"), CredentialFile: filepath.Join(directory, "credential"),
		ListenAddress: "127.0.0.1", AdvertiseAddress: "127.0.0.1", HTTPAddress: "127.0.0.1", ServeRate: 1 << 20, HTTPRateLimit: 1,
	}, err
}

// SignCredential returns a credential that does not expire.
func (b *Builder) SignCredential(member uint64, role uint8, subject [32]byte) *wire.SignedCredential {
	credential := wire.Credential{Member: member, Role: role, Subject: subject, ExpiryTime: 1 << 62}
	root := b.Verifier.CredentialDomain.ComputeSigningRoot(&credential)
	return &wire.SignedCredential{Credential: credential, Signature: types.EdSignature(ed25519.Sign(b.keys[b.State.Core.Members[member].PublicKey], root[:]))}
}

// WriteOptions is WriteNodeFiles for a node of member 0.
func (b *Builder) WriteOptions(directory string) *options.Options {
	key := b.NewKey("node")
	settings, err := WriteNodeFiles(directory, ssz.Encode(b.genesis), b.Verifier.GenesisRoot, b.keys[key].Seed(), b.SignCredential(0, wire.RoleNode, key))
	Check(b.t, err)
	return settings
}
