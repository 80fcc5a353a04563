package chain

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const partRootsCacheLength = 256

func (t *Tree) useEncodedBlock(entry *Entry, use func(*io.SectionReader) error) error {
	if entry.Header.Height == 0 {
		encoded := types.Encode(&types.SignedBlock{Header: entry.Header})
		return use(io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded))))
	}
	return t.store.UseBlock(entry.Location, func(reader *io.SectionReader) error {
		header := make([]byte, types.BlockHeaderBytes)
		if _, err := reader.ReadAt(header, 0); err != nil {
			return err
		}
		if !bytes.Equal(header, types.Encode(&entry.Header)) {
			return fmt.Errorf("the block at location=%#x is not root=%s: %w", entry.Location, entry.Root, pagefile.ErrDamaged)
		}
		return use(reader)
	})
}

func (t *Tree) readBlock(entry *Entry) (*types.Block, error) {
	return decodeStoredBlock(entry, t.useEncodedBlock)
}

// ReadBlock returns a stored block. Damage is handled as by UseEncodedBlock.
func (t *Tree) ReadBlock(entry *Entry) (*types.Block, error) {
	return decodeStoredBlock(entry, t.UseEncodedBlock)
}

func decodeStoredBlock(entry *Entry, useEncoded func(*Entry, func(*io.SectionReader) error) error) (*types.Block, error) {
	var encoded []byte
	err := useEncoded(entry, func(reader *io.SectionReader) error {
		encoded = make([]byte, reader.Size())
		_, err := reader.ReadAt(encoded, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	return types.DecodeBlock(encoded)
}

// UseEncodedBlock passes a reader of a block's SSZ bytes to use, without a lock, and returns its error.
// Damage to a block that the chain still has is fatal, as is an unreadable file (NODE-STORE-3).
func (t *Tree) UseEncodedBlock(entry *Entry, use func(*io.SectionReader) error) error {
	err := t.useEncodedBlock(entry, use)
	if damage := t.findDamage(entry, err); damage != nil {
		t.store.Fail(damage)
	}
	return err
}

// findDamage returns nil unless the error of a block's read shows damage or an unreadable file.
func (t *Tree) findDamage(entry *Entry, err error) error {
	isReferenced := func(*View) bool { return t.index.hasBlockAt(entry.Root, entry.Location) }
	if (errors.Is(err, pagefile.ErrDamaged) || errors.Is(err, ErrHistoryUnavailable)) && readTree(t, isReferenced) {
		return fmt.Errorf("read the block at slot=%d: %w", entry.Header.Position, errors.Join(err, pagefile.ErrDamaged))
	} else if pagefile.IsUnreadable(err) {
		return fmt.Errorf("read the block at slot=%d: %w", entry.Header.Position, err)
	}
	return nil
}

// readPart returns nil for an index past the last part.
func readPart(transfers *io.SectionReader, index uint64) ([]byte, error) {
	transferCount := int(transfers.Size()) / types.SignedTransferBytes
	if index >= uint64(types.CountParts(transferCount)) {
		return nil, nil
	}
	start, end := types.GetPartRange(transferCount, int(index))
	encoded := make([]byte, (end-start)*types.SignedTransferBytes)
	_, err := transfers.ReadAt(encoded, int64(start)*types.SignedTransferBytes)
	return encoded, err
}

// ReadPart returns the encoded transfers of one part of a block, or nil if it has no such part.
func (t *Tree) ReadPart(entry *Entry, index uint64) (encoded []byte, err error) {
	err = t.UseEncodedBlock(entry, func(block *io.SectionReader) error {
		transfers, _, err := types.OpenTransfers(block)
		if err == nil {
			encoded, err = readPart(transfers, index)
		}
		return err
	})
	return encoded, err
}

// ReadManifest returns a block's manifest. It hashes an old block one part at a time.
func (t *Tree) ReadManifest(entry *Entry) (manifest *types.BlockManifest, err error) {
	err = t.UseEncodedBlock(entry, func(block *io.SectionReader) error {
		signed, transfers, err := types.DecodeWithoutTransfers(block)
		if err != nil {
			return err
		}
		partRoots, _ := t.partRoots.Get(entry.Root)
		for len(partRoots) < types.CountParts(len(signed.Body.Results)) {
			encoded, err := readPart(transfers, uint64(len(partRoots)))
			if err != nil {
				return err
			}
			part := types.ViewTransfers(encoded)
			partRoots = append(partRoots, types.ComputePartRoots(part, types.HashTransfers(part))[0])
		}
		t.partRoots.Add(entry.Root, partRoots)
		manifest = &types.BlockManifest{Block: *signed, TransferCount: uint64(len(signed.Body.Results)), PartRoots: partRoots}
		return nil
	})
	return manifest, err
}
