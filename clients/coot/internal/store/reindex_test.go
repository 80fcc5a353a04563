package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// recordPageCount is the size of each record of newIndexedBlocks.
const recordPageCount = 3

// recordDamages change the record that starts their argument.
var recordDamages = map[string]func([]byte) []byte{
	"length": flipByte(0), "kind": flipByte(4), "block length": flipByte(5), "transfer count": flipByte(9), "header": flipByte(20),
	"first checksum": flipByte(pagefile.PayloadBytes), "transfers": flipByte(pagefile.PageBytes), "last page": flipByte(2 * pagefile.PageBytes),
	"zeroed with the next header": func(content []byte) []byte {
		clear(content[:(recordPageCount+1)*pagefile.PageBytes])
		return content
	},
}

// newIndexedBlocks returns five unfinalized blocks that the table and an index file cover.
func newIndexedBlocks(t *testing.T) (f *fixture, blocks []*testchain.Tip) {
	f = newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	for tip, sender := f.Genesis, f.NewSender(3); len(blocks) < 5; blocks = append(blocks, tip) {
		var body types.BlockBody
		for range 16 {
			body.Transfers = append(body.Transfers, sender.SignTransfer(1, 1))
		}
		tip = f.ExtendChain(tip, tip.Header.GetSlot()+1, body)
		f.ImportBlocks(f.chain, tip)
	}
	f.restartNode()
	mustSucceed(t, f.store.index.CompactRuns())
	return f, blocks
}

func damageRecord(t *testing.T, f *fixture, recordIndex int, damage func([]byte) []byte) {
	damageFile(t, filepath.Join(f.directory, "chain", "blocks", "00000001.log"), func(content []byte) []byte {
		offset := recordIndex * recordPageCount * pagefile.PageBytes
		return slices.Concat(content[:offset], damage(content[offset:]))
	})
}

func (f *fixture) closeAndDeleteIndex() {
	f.closeStore()
	mustSucceed(f.t, os.RemoveAll(filepath.Join(f.directory, "chain", "index")))
}

// interruptedStore leaves the files as a crash does between the commit that removes blocks and FreeBlocks.
type interruptedStore struct{ *Store }

func (interruptedStore) FreeBlocks([]uint64, func(types.Root, uint64) bool) {}

func (f *fixture) restartWithoutFreeing() {
	f.closeStore()
	var err error
	f.store, err = Open(f.directory, panicWith)
	mustSucceed(f.t, err)
	f.chain = f.OpenChain(interruptedStore{f.store}, f.options)
}

func TestIndexIsRebuiltAfterADamagedBlockIsDiscarded(t *testing.T) {
	for name, damage := range recordDamages {
		for hasCrash, restart := range map[bool]func(*fixture){false: (*fixture).restartNode, true: (*fixture).restartWithoutFreeing} {
			t.Run(fmt.Sprintf("%s has_crash=%t", name, hasCrash), func(t *testing.T) {
				f, blocks := newIndexedBlocks(t)
				// This block stays in the tree, and directly follows the discarded ones in the file.
				side := f.extendChain(blocks[1], f.newSenders(), 1, false, 1)
				f.restartNode()
				damageRecord(t, f, 2, damage)
				restart(f)
				f.closeAndDeleteIndex()
				f.openStore()
				f.expectHead(side[0])
				f.expectTransfers(slices.Concat(blocks[:2], side))

				f.ImportBlocks(f.chain, blocks[2:]...)
				// The replacements are uncommitted at the first rebuild, and committed at the second.
				for range 2 {
					f.closeAndDeleteIndex()
					f.openStore()
					f.expectHead(getLast(blocks))
					f.expectTransfers(blocks)
				}
			})
		}
	}
}

func TestIndexRebuildRefusesADamagedReplacement(t *testing.T) {
	for name, damage := range recordDamages {
		t.Run(name, func(t *testing.T) {
			f, blocks := newIndexedBlocks(t)
			damageRecord(t, f, 2, damage)
			f.restartNode()
			f.ImportBlocks(f.chain, blocks[2:]...)
			f.extendChain(getLast(blocks), f.newSenders(), 4, true, 1)
			f.closeAndDeleteIndex()
			damageRecord(t, f, len(blocks), damage)
			expectRefusal(t, f.directory)
		})
	}
}

func TestIndexRebuildRefusesATruncatedVolume(t *testing.T) {
	for _, recordCount := range []int{0, 4} {
		f, blocks := newIndexedBlocks(t)
		mustSucceed(t, f.store.blocks.Rotate())
		f.extendChain(getLast(blocks), f.newSenders(), 4, true, 1)
		f.closeAndDeleteIndex()
		damageRecord(t, f, recordCount, func([]byte) []byte { return nil })
		expectRefusal(t, f.directory)
	}
}

func TestIndexRebuildAcceptsAVolumeThatLostOnlyDiscardedBlocks(t *testing.T) {
	for _, keptBytes := range []int{0, 100, pagefile.PageBytes} {
		f, blocks := newIndexedBlocks(t)
		mustSucceed(t, f.store.blocks.Rotate())
		damageRecord(t, f, 2, func(content []byte) []byte { return content[:keptBytes] })
		f.restartNode()
		f.ImportBlocks(f.chain, blocks[2:]...)
		f.closeAndDeleteIndex()
		f.openStore()
		f.expectTransfers(blocks)
	}
}

func TestLookupThatFindsAnUnmarkedDamagedCopyCausesOneExit(t *testing.T) {
	f, blocks := newIndexedBlocks(t)
	damageRecord(t, f, 2, recordDamages["header"])
	f.restartWithoutFreeing()
	findTransfer := func() (fatalError error) {
		defer func() { fatalError, _ = recover().(error) }()
		if found, err := f.chain.Tree.FindTransfers([]types.TransferID{testchain.GetID(blocks[2].Body.Transfers[0])}); err != nil || found[0].Block != nil {
			t.Errorf("found=%v error=%v, expected no block", found, err)
		}
		return nil
	}
	firstError := findTransfer()
	f.restartNode()
	if secondError := findTransfer(); !errors.Is(firstError, pagefile.ErrDamaged) || secondError != nil {
		t.Fatalf("NODE-STORE-3: fatal errors=%v and %v, expected damaged data and none after the restart", firstError, secondError)
	}
	f.expectTransfers(blocks[:2])
}
