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

// releasedStore describes an archive with the directories of a node of an earlier release, as that release's program reports them.
type releasedStore struct {
	headSlot, finalizedSlot, earliestSlot uint64
	heldCount                             int
}

func TestStoresOfEveryReleaseOpenWhole(t *testing.T) {
	for release, expected := range map[string]releasedStore{
		// The node accepted transfers after its network's signers had stopped.
		"0.1.0": {headSlot: 47, finalizedSlot: 46, heldCount: 15},
		// These two ran with --retain-epochs 5, so their tables have times of finalization.
		"0.2.0": {headSlot: 47, finalizedSlot: 47, earliestSlot: 24},
		"0.3.0": {headSlot: 47, finalizedSlot: 46, earliestSlot: 23},
	} {
		t.Run(release, func(t *testing.T) { checkReleasedStore(t, "testdata/store-"+release+".zip", expected) })
	}
}

func checkReleasedStore(t *testing.T, archivePath string, expected releasedStore) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	archive, err := zip.OpenReader(archivePath)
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
		actual := releasedStore{view.Head.Header.GetSlot(), view.Finalized.Header.GetSlot(), view.GetEarliestSlot(), heldCount}
		if actual != expected || book.CountEntries() != 3 {
			t.Errorf("store=%+v peer_count=%d, expected %+v and 3", actual, book.CountEntries(), expected)
		}
		_, err = blockChain.VerifyRecord(view.Sets, view.Record)
		requireSuccess(err)
		for entry := view.Head; entry.Root != view.Earliest.Root; entry = blockChain.Tree.GetEntry(entry.Header.ParentRoot) {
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
