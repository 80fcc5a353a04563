package node

import (
	"archive/zip"
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/config"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/store"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The archive has the directories of a node of release 0.1.0 that accepted transfers after its network's signers had stopped.
// The expected slots and counts are those that the same program reports for it.
func TestFormat1StoreOpensWhole(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	archive, err := zip.OpenReader("testdata/store-format-1.zip")
	requireSuccess(err)
	defer archive.Close()
	directory := t.TempDir()
	requireSuccess(os.CopyFS(directory, archive))
	networkFile, err := config.ReadNetworkFile(filepath.Join(directory, "network"))
	requireSuccess(err)
	dataDirectory := filepath.Join(directory, "data")

	// The second iteration opens what the first has migrated.
	for range 2 {
		opened, err := store.Open(dataDirectory, func(err error) { panic(err) })
		requireSuccess(err)
		network := types.NewNetwork(chain.ReadOrigin(opened).Config, networkFile.GenesisRoot)
		timeSource := clock.NewManual(network.GetSlotStart(60))
		blockChain, err := chain.Open(chain.Options{
			Store: opened, Clock: timeSource, Logger: slog.New(slog.DiscardHandler), Processor: transition.NewProcessor(network),
			LoadGenesis: (&genesisLoader{networkFile: networkFile}).loadState,
		})
		requireSuccess(err)
		book := addressbook.New(types.EdKey{}, 0)
		requireSuccess(book.Load(dataDirectory))
		view, heldCount := blockChain.GetView(), pool.New(blockChain, timeSource, opened.Held, 1000).CountQueued()
		if view.Head.Header.GetSlot() != 47 || view.Finalized.Header.GetSlot() != 46 || heldCount != 15 || book.CountEntries() != 3 {
			t.Errorf("head_slot=%d finalized_slot=%d held_count=%d peer_count=%d, expected 47, 46, 15 and 3",
				view.Head.Header.Position, view.Finalized.Header.Position, heldCount, book.CountEntries())
		}
		_, err = blockChain.VerifyRecord(view.Sets, view.Record)
		requireSuccess(err)
		for entry := view.Head; entry.Header.Height > 0; entry = blockChain.Tree.GetEntry(entry.Header.ParentRoot) {
			var encoded bytes.Buffer
			requireSuccess(blockChain.Tree.UseEncodedBlock(entry, func(reader *io.SectionReader) error {
				_, err := encoded.ReadFrom(reader)
				return err
			}))
			block, err := types.DecodeBlock(encoded.Bytes())
			requireSuccess(err)
			requireSuccess(transition.CheckBodyForm(block))
			for _, signed := range block.Body.Transfers {
				found, err := blockChain.Tree.FindTransfers([]types.TransferID{{Sender: signed.Transfer.GetSender(), Nonce: signed.Transfer.Nonce}})
				if err != nil || found[0].Signed != signed {
					t.Fatalf("transfer=%+v at slot=%d is not in the index: error=%v", signed.Transfer, entry.Header.Position, err)
				}
			}
		}
		requireSuccess(book.Save(dataDirectory))
		requireSuccess(opened.Close())
	}
}
