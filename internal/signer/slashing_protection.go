package signer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/internal/signer/interchange"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/internal/signer/store"
)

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
	recordStore, err := store.OpenReadOnly(config.DataDirectory, group.owner)
	if err != nil {
		return record, err
	}
	defer func() { err = errors.Join(err, recordStore.Close()) }()
	record = recordStore.GetRecord()
	if err := checkExportPath(path, group.owner, record); err != nil {
		return record, err
	}
	content, err := interchange.EncodeRecord(group.owner, record)
	if err != nil {
		return record, err
	}
	return record, durable.WriteFile(path, content, 0o600)
}

// checkExportPath keeps a mistyped path or verb from replacing anything but an earlier export, such as
// the only copy of the key, a file with other groups too, or a later record that was to be imported.
func checkExportPath(path string, owner store.Owner, record protection.Record) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	existing, decodeErr := interchange.DecodeRecord(content, owner) // It is not reported, because it could quote a secret.
	encoded, err := interchange.EncodeRecord(owner, existing)
	if err != nil {
		return err
	}
	if decodeErr != nil || !bytes.Equal(encoded, content) {
		return fmt.Errorf("%s exists and is not an export of this group, expected a new file", path)
	}
	merged := record
	merged.Merge(existing)
	if merged != record {
		return fmt.Errorf("%s has %+v, which is above the record's %+v; import it, or export to a new file", path, existing, record)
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
	err = durable.InheritOwner(config.DataDirectory, func() error {
		recordStore, err := store.Open(config.DataDirectory, group.owner)
		if err != nil {
			return err
		}
		err = errors.Join(recordStore.Save(imported), recordStore.Close())
		record = recordStore.GetRecord()
		return err
	})
	return record, err
}
