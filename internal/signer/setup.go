// Package signer runs a signer process: it connects the decision logic of package core to
// sockets, files and the system clock.
package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/internal/signer/interchange"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/internal/signer/store"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
)

// group is a validated configuration's network and unlocked key.
type group struct {
	network *networkdir.Network
	key     *bls.SecretKey
	owner   store.Owner
}

func loadGroup(config *signerconfig.File) (*group, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	// The signer does not recompute the genesis root. Nodes do, and NET-SESSION-2 refuses one whose Config or root differs.
	network, err := networkdir.Open(config.NetworkDirectory)
	if err != nil {
		return nil, err
	}
	genesisKey, err := signerconfig.ReadGenesisGroupKey(config.NetworkDirectory, *config.GroupID)
	if err != nil {
		return nil, err
	}
	key, err := keys.ReadKeystore(config.Keystore, config.PasswordFile)
	if err != nil {
		return nil, err
	}
	owner := store.Owner{GenesisRoot: network.GenesisRoot, GroupKey: key.PublicKey()}
	if genesisKey != nil && *genesisKey != owner.GroupKey {
		return nil, fmt.Errorf("keystore %s has public key %s, expected %s, which the genesis has for group-id=%d",
			config.Keystore, owner.GroupKey, *genesisKey, *config.GroupID)
	}
	return &group{network: network, key: key, owner: owner}, nil
}

// ExportRecord writes the record to path in the EIP-3076 format. The signer must be stopped.
func ExportRecord(config *signerconfig.File, path string) (record protection.Record, err error) {
	group, err := loadGroup(config)
	if err != nil {
		return record, err
	}
	// An export of zeros from a mistyped datadir would look like a successful migration.
	if _, err := os.Stat(filepath.Join(config.DataDirectory, store.RecordFileName)); err != nil {
		return record, fmt.Errorf("no record to export: %w", err)
	}
	if err := checkExportPath(path, group.owner); err != nil {
		return record, err
	}
	recordStore, err := store.Open(config.DataDirectory, group.owner)
	if err != nil {
		return record, err
	}
	defer func() { err = errors.Join(err, recordStore.Close()) }()
	content, err := interchange.EncodeRecord(group.owner, recordStore.GetRecord())
	if err != nil {
		return record, err
	}
	return recordStore.GetRecord(), renameio.WriteFile(path, content, 0o600)
}

// checkExportPath keeps a mistyped path from replacing another file, such as the only copy of the key.
func checkExportPath(path string, owner store.Owner) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if _, err := interchange.DecodeRecord(content, owner); err != nil { // The cause could quote a secret.
		return fmt.Errorf("%s exists and is not an export of this group, expected a new file", path)
	}
	return nil
}

// ImportRecord raises the record to the EIP-3076 file at path, and returns the result. It never
// lowers a value. The signer must be stopped.
func ImportRecord(config *signerconfig.File, path string) (record protection.Record, err error) {
	group, err := loadGroup(config)
	if err != nil {
		return record, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return record, err
	}
	imported, err := interchange.DecodeRecord(content, group.owner)
	if err != nil {
		return record, fmt.Errorf("import %s: %w", path, err)
	}
	recordStore, err := store.Open(config.DataDirectory, group.owner)
	if err != nil {
		return record, err
	}
	err = errors.Join(recordStore.Save(imported), recordStore.Close())
	return recordStore.GetRecord(), err
}
