package store

import (
	"bytes"
	"errors"
	"path/filepath"
	"runtime"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestFailedBlocksAreFreedAtEvictionAndAtRestart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("holes need Linux")
	}
	const transferCount, blockCount, keptCount = 500, 100, 64
	const blockBytes = transferCount * types.SignedTransferBytes
	network := testchain.New(t, 8, transferCount)
	wrong := transition.NewProcessor(network.Network)
	wrong.ComputeStateRoot = func(*state.State) types.Root { return types.Root{1} }
	f := newFixture(t, network, chain.Options{Processor: wrong})
	sender, transfers := f.NewSender(0), make([]types.SignedTransfer, transferCount)
	for index := range transfers {
		transfers[index] = sender.SignTransfer(1, 1)
	}
	for slot := range uint64(blockCount) {
		block := f.ExtendChain(f.Genesis, slot+1, types.BlockBody{Transfers: transfers})
		if err := f.chain.ImportBlock(block.Block); types.GetCode(err) != types.CodeWrongStateRoot {
			t.Fatalf("error=%v, expected wrong_state_root", err)
		}
	}
	expectAtMost := func(maxBytes int64) {
		t.Helper()
		if actual := countAllocatedBytes(t, filepath.Join(f.directory, "chain", "blocks", "*")); actual > maxBytes {
			t.Errorf("NODE-STORE-4: allocated_bytes=%d, expected at most %d", actual, maxBytes)
		}
	}
	expectAtMost(keptCount * blockBytes * 5 / 4)
	f.restartNode()
	expectAtMost(keptCount * blockBytes / 4)
}

func TestDamagedTableKeyIsNotAbsent(t *testing.T) {
	key := []byte("key-5")
	for _, damagedKey := range []string{"key-0", "key-9"} {
		directory := t.TempDir()
		opened, err := openTable(directory, false, panicWith)
		mustSucceed(t, err)
		opened.writeRows([]chain.Row{{Key: []byte("key-3"), Value: []byte{1}}, {Key: key, Value: []byte{2}}, {Key: []byte("key-7"), Value: []byte{3}}}, 1)
		mustSucceed(t, opened.database.Close())
		damageFile(t, filepath.Join(directory, "table.db"), func(content []byte) []byte { return bytes.ReplaceAll(content, key, []byte(damagedKey)) })
		var failure error
		opened, err = openTable(directory, true, func(cause error) { failure = cause })
		mustSucceed(t, err)
		if value := opened.Get(key); !errors.Is(failure, pagefile.ErrDamaged) {
			t.Errorf("NODE-STORE-3: damaged_key=%s gives value=%x and error=%v, expected %v", damagedKey, value, failure, pagefile.ErrDamaged)
		}
		mustSucceed(t, opened.database.Close())
	}
}
