package chain

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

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

// makeFullRead returns a function that sets *encoded to all bytes of a reader.
func makeFullRead(encoded *[]byte) func(*io.SectionReader) error {
	return func(reader *io.SectionReader) error {
		*encoded = make([]byte, reader.Size())
		_, err := reader.ReadAt(*encoded, 0)
		return err
	}
}

func (t *Tree) readBlock(entry *Entry) (*types.Block, error) {
	var encoded []byte
	if err := t.useEncodedBlock(entry, makeFullRead(&encoded)); err != nil {
		return nil, err
	}
	return types.DecodeBlock(encoded)
}

// UseEncodedBlock passes a reader of a block's SSZ bytes to use, without a lock, and returns its error.
// Damage to a block that the chain still has is fatal (NODE-STORE-3).
func (t *Tree) UseEncodedBlock(entry *Entry, use func(*io.SectionReader) error) error {
	err := t.useEncodedBlock(entry, use)
	isReferenced := func(*View) bool { return t.index.hasBlockAt(entry.Root, entry.Location) }
	if (errors.Is(err, pagefile.ErrDamaged) || errors.Is(err, ErrHistoryUnavailable)) && readTree(t, isReferenced) {
		t.store.Fail(fmt.Errorf("read the block at slot=%d: %w", entry.Header.Slot, errors.Join(err, pagefile.ErrDamaged)))
	}
	return err
}

// ReadEncodedBlock returns the bytes that UseEncodedBlock provides.
func (t *Tree) ReadEncodedBlock(entry *Entry) ([]byte, error) {
	var encoded []byte
	if err := t.UseEncodedBlock(entry, makeFullRead(&encoded)); err != nil {
		return nil, err
	}
	return encoded, nil
}
