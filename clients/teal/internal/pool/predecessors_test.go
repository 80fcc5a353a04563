package pool

import (
	"errors"
	"os"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// submitWithoutPredecessors leaves the log as a crash before HoldPredecessors does, or as a migrated store has it.
func (f *fixture) submitWithoutPredecessors(transfer types.Transfers) *Batch {
	batch := NewBatch(f.network, transfer)
	answers, err := f.Submit(&f.current, batch)
	f.checkAnswers(answers, err, "pending")
	return batch
}

func TestTransferAfterAnOrphanedForeignOneIsQueuedAgain(t *testing.T) {
	for _, event := range []string{"submission", "inclusion", "late hold"} {
		f := newFixture(t, 100)
		transfers := f.genesis.SignSequence(f.random, 2, 2)
		f.includeTransfers(pickTransfers(transfers, 0), true)
		batch, orphaned := f.submitWithoutPredecessors(pickTransfers(transfers, 1)), *f
		f.setHead(f.genesis, false, nil)
		f.checkQueued(0)
		switch event {
		case "submission":
			f.checkSubmit(pickTransfers(transfers, 0), "pending")
			f.checkQueued(2)
		case "inclusion":
			f.includeTransfers(pickTransfers(transfers, 0), true)
			f.checkQueued(1)
		default:
			testchain.Check(t, errors.Join(f.HoldPredecessors(batch, &orphaned), f.FinishPredecessors(f.current.Head, batch)))
			f.checkQueued(2)
		}
	}
}

func TestEachPredecessorIsLookedUpOnceOnABranch(t *testing.T) {
	f := newFixture(t, 100)
	for branchCount := 1; branchCount <= 2; branchCount++ {
		transfers := f.genesis.SignSequence(f.random, make([]uint64, 8)...)
		f.includeTransfers(transfers, false)
		for _, index := range []int{5, 7, 6, 7} {
			f.checkSubmit(pickTransfers(transfers, index), "included")
		}
		if f.lookupCount != 7*branchCount {
			t.Errorf("lookups=%d on %d branches, expected 7 on each", f.lookupCount, branchCount)
		}
	}
}

// generatedHistory has a transfer at every sender nonce.
type generatedHistory struct{ History }

func (generatedHistory) FindTransfers(senderNonces []types.SenderNonce) (map[types.SenderNonce]*history.Inclusion, error) {
	inclusions := map[types.SenderNonce]*history.Inclusion{}
	for _, senderNonce := range senderNonces {
		inclusions[senderNonce] = new(history.Inclusion)
		copy(inclusions[senderNonce].Transfer[:], ssz.Encode(&types.Transfer{Sender: senderNonce.Sender, Nonce: senderNonce.Nonce}))
	}
	return inclusions, nil
}

// A volume is buffered and read as a whole, so its size bounds the log's memory.
func TestVolumeSizeDoesNotGrowWithTheNumberOfPredecessors(t *testing.T) {
	const predecessorCount, maxVolumeBytes = 50_000, 3 << 19
	directory := t.TempDir()
	log, err := heldlog.Open(directory)
	testchain.Check(t, err)
	batch, recordCount := &Batch{predecessors: map[uint64]predecessorRange{0: {endNonce: predecessorCount}}}, 0
	testchain.Check(t, errors.Join(New(nil, log, 0).HoldPredecessors(batch, generatedHistory{}), log.Scan(func(*heldlog.Record) { recordCount++ }), log.Close()))
	if recordCount != predecessorCount {
		t.Errorf("records=%d, expected %d", recordCount, predecessorCount)
	}
	entries, err := os.ReadDir(directory)
	testchain.Check(t, err)
	for _, entry := range entries {
		information, err := entry.Info()
		testchain.Check(t, err)
		if information.Size() > maxVolumeBytes {
			t.Errorf("file=%s has %d bytes, expected at most %d", entry.Name(), information.Size(), maxVolumeBytes)
		}
	}
}
