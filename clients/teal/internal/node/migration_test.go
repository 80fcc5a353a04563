package node

import (
	"archive/zip"
	"encoding/hex"
	"io/fs"
	"os"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func decodeHex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	testchain.Check(t, err)
	return data
}

// A program of wire version 1 wrote the store. It is finalized up to slot 12, has its head at slot 14,
// and has one settled and one held transfer.
func TestStoreOfFormat2OpensWhole(t *testing.T) { checkMigration(t, "testdata/store-format-2.zip") }

// This is the same store after the last program of format 3 has run on it.
func TestStoreOfFormat3OpensWhole(t *testing.T) { checkMigration(t, "testdata/store-format-3.zip") }

// This is the same store after version 0.3.0, of format 4, has run on it.
func TestStoreOfFormat4OpensWhole(t *testing.T) { checkMigration(t, "testdata/store-format-4.zip") }

func checkMigration(t *testing.T, archivePath string) {
	archive, err := zip.OpenReader(archivePath)
	testchain.Check(t, err)
	defer archive.Close()
	directory := t.TempDir()
	testchain.Check(t, os.CopyFS(directory, archive))
	genesis, err := fs.ReadFile(archive, "genesis.ssz")
	testchain.Check(t, err)
	genesisRoot := types.Root(decodeHex(t, "6f0035dbb4a80c405f620f90144f2fed1c042ba96dc7342ec4afbb6fb4777124"))
	settings, err := testchain.WriteNodeFiles(directory, genesis, genesisRoot, make([]byte, 32), new(wire.SignedCredential))
	testchain.Check(t, err)
	settings.DataDirectory = directory
	settings.CheckpointBundle = directory + "/deleted-bundle.ssz"
	ids := []types.TransferID{
		types.TransferID(decodeHex(t, "0000000000000000000000000000000026a54883d14f9847aa0e485b5f20811f68d7d6a923b14ae4a54d01966ad24b21")),
		types.TransferID(decodeHex(t, "0000000000000000000000000000000172c39365d55c4d1a8afca7c890ae24918e90517774547ec9309f49f91c364186")),
	}
	for start := range 2 {
		f := &fixture{builder: testchain.New(t, 1, 1, 1)}
		testchain.Check(t, f.openNode(t, settings))
		f.becomeReady()
		answers, err := f.Transfers.GetStatuses(t.Context(), ids)
		testchain.Check(t, err)
		head, finalized := f.EvaluateSnapshot().GetHead(), f.EvaluateSnapshot().GetFinalized()
		if head.Header.GetSlot() != 14 || finalized.Header.GetSlot() != 12 || answers[0].Status != pool.StatusFinal ||
			answers[1] != (pool.Answer{ID: ids[1], Status: pool.StatusPending}) {
			t.Errorf("start=%d: head slot=%d, finalized slot=%d and answers=%+v, expected 14, 12, final and pending",
				start, head.Header.Position, finalized.Header.Position, answers)
		}
		// Building on the finalized block reverts the head with its stored undo logs.
		_, err = f.Chain.chain.BuildBlock(finalized, 15, state.Candidates{})
		testchain.Check(t, err)
		if root := f.Chain.chain.GetHeadState().ComputeRoot(); root != head.Header.StateRoot {
			t.Errorf("start=%d: state_root=%x after a revert and a replay, expected %x", start, root, head.Header.StateRoot)
		}
		testchain.Check(t, f.Close())
	}
}
