package archiver_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/audit"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func (f *fixture) serveArchive(supportsRanges bool) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !supportsRanges {
			request.Header.Del("Range")
		}
		http.FileServer(http.Dir(filepath.Dir(f.path))).ServeHTTP(writer, request)
	}))
	f.t.Cleanup(server.Close)
	return server.URL + "/" + filepath.Base(f.path)
}

// readFeed returns the transfers of member 0, which has sent all.
func (f *fixture) readFeed(nodes *sdk.Pool) (transfers []types.Transfer, err error) {
	for page := (sdk.FeedPage{}); !page.IsComplete; {
		page, err = nodes.GetVerifier().GetFeedPage(f.t.Context(), nodes.GetCurrent(), 0, page.NextCursor, 7)
		if err != nil {
			return transfers, err
		}
		for _, item := range page.Items {
			transfers = append(transfers, item.GetTransfer())
		}
	}
	return transfers, nil
}

func (f *fixture) auditArchive(location string) (audit.Summary, error) {
	network, err := f.WriteDirectory(f.t.TempDir())
	f.requireNoError(err)
	return audit.RunArchive(f.t.Context(), network, f.openArchive(location), nil)
}

func TestReadersSeeEveryVersionAndSetThroughAPrunedNode(t *testing.T) {
	f := newFixture(t, types.Version1)
	f.advanceSlots(3)
	f.Upgrade(types.Version2)
	f.ReplaceGroup()
	f.advanceSlots(6)
	f.Upgrade(types.Version3)
	f.ApplyOperation(0, types.SetSegmentInterval{SegmentIntervalMs: 100})
	f.advanceSlots(3)
	for range 3 {
		f.submitTransfer(8)
		f.AddSegment()
	}
	f.advanceSlots(3)
	f.requireExport(f.path)
	f.pruneBefore(f.GetFinalizedPosition().GetSlot())
	f.advanceSlots(2)
	if _, err := f.readFeed(f.newPool()); !errors.Is(err, sdk.ErrHistoryUnavailable) {
		t.Fatalf("error=%v without the archive, expected ErrHistoryUnavailable", err)
	}
	for _, location := range []string{f.path, f.serveArchive(true), f.serveArchive(false)} {
		nodes := f.newPool(location)
		if transfers, err := f.readFeed(nodes); err != nil || !slices.Equal(transfers, f.sent) {
			t.Errorf("%s: the feed has %d transfers and error=%v, expected %d", location, len(transfers), err, len(f.sent))
		}
		for _, transfer := range f.sent {
			_, proven, err := nodes.GetVerifier().GetReceipt(t.Context(), nodes.GetCurrent(), transfer.ID())
			if err != nil || proven.GetTransfer() != transfer || proven.Status != sdk.StatusSettled {
				t.Errorf("%s: receipt=%+v and error=%v, expected %+v to be settled", location, proven, err, transfer)
			}
		}
		if history := nodes.GetHistory(t.Context()); history.EarliestSlot != 1 || !history.IsFinal() {
			t.Errorf("%s: history=%+v, expected earliest_slot=1", location, history)
		}
	}
	if summary, err := f.auditArchive(f.path); err != nil || summary.TransferCount != uint64(len(f.sent)-2) {
		t.Errorf("audit=%+v and error=%v, expected %d transfers", summary, err, len(f.sent)-2)
	}
	other := f.sent[0]
	other.Amount++
	if _, err := f.newPool(f.path).GetTransferStatus(t.Context(), other.ID()); !errors.Is(err, sdk.ErrSuperseded) {
		t.Errorf("error=%v for another transfer with an archived nonce, expected ErrSuperseded", err)
	}
}

func TestReadersTrustNoForgedArchive(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			f.advanceSlots(12)
			f.requireExport(f.path)
			f.rewriteFile(1, forge)
			f.pruneBefore(12)
			transfers, feedError := f.readFeed(f.newPool(f.path))
			summary, auditError := f.auditArchive(f.path)
			if name == "invalid record" { // Neither needs that record.
				if !slices.Equal(transfers, f.sent) || summary.TransferCount != uint64(len(f.sent)) {
					t.Errorf("errors=%v and %v, expected every transfer", feedError, auditError)
				}
			} else if feedError == nil || auditError == nil {
				t.Errorf("feed error=%v and audit error=%v, expected both", feedError, auditError)
			}
		})
	}
}

func TestReaderNamesADamagedFileAndUsesACopy(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.requireExport(f.path)
	f.pruneBefore(12)
	copyPath, name, url := f.copyArchive(), f.getFileName(1), f.serveArchive(true)
	intact := f.readFile(name)
	f.flipBit(name, 100)
	nodes := f.newPool(url)
	if _, err := f.readFeed(nodes); !errors.Is(err, sdk.ErrHistoryUnavailable) || !strings.Contains(err.Error(), name) {
		t.Errorf("error=%v, expected ErrHistoryUnavailable with file=%s", err, name)
	}
	_, err := f.readFeed(f.newPool(url, copyPath))
	f.requireNoError(err)
	f.writeFile(name, intact)
	_, err = f.readFeed(nodes) // It has cached no damaged page.
	f.requireNoError(err)
}

func (f *fixture) openOutbox(options outbox.Options) *outbox.Outbox {
	options.Config, options.Keys = f.Config, f.Network
	box, err := outbox.Open(filepath.Join(f.t.TempDir(), "outbox.db"), options)
	f.requireNoError(err)
	f.t.Cleanup(func() { _ = box.Close() })
	return box
}

func TestNewOutboxKnowsArchivedPayments(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(20)
	f.requireExport(f.path)
	f.pruneBefore(f.GetFinalizedPosition().GetSlot())
	f.advanceSlots(2)
	box := f.openOutbox(outbox.Options{Nodes: f.newPool(f.path), Members: []uint64{0}})
	results, err := box.Check(t.Context(), []outbox.Payment{{UETR: newUETR(0), Sender: 0, Recipient: 1, Amount: 10}})
	if err != nil || results[0].ID != f.sent[0].ID() || results[0].Status != sdk.StatusSettled {
		t.Errorf("results=%+v and error=%v, expected the archived transfer", results, err)
	}
	_, err = box.Enqueue(t.Context(), []outbox.Payment{{UETR: newUETR(1000), Sender: 0, Recipient: 1, Amount: 10}})
	f.requireNoError(err)
	results, err = f.openOutbox(outbox.Options{Nodes: f.newPool(f.path), Members: []uint64{1}}).Lookup(t.Context(), newUETR(0))
	if err != nil || !results[0].IsIncoming {
		t.Errorf("results=%+v and error=%v, expected the archived incoming transfer", results, err)
	}
}

func TestUnreadableArchiveDoesNotConfirmAGap(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(3)
	f.requireExport(f.path)
	f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 3})
	f.requireNoError(os.RemoveAll(f.path))
	if history := f.newPool(f.path).GetHistory(t.Context()); history.IsFinal() || history.EarliestSlot != 3 {
		t.Errorf("history=%+v, expected earliest_slot=3 and a failure", history)
	}
}

func TestDamagedIndexHidesNoFileBeforeASetChange(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.ReplaceGroup()
	f.advanceSlots(12)
	f.requireExport(f.path)
	f.pruneBefore(f.GetFinalizedPosition().GetSlot())
	damaged := f.readManifest().Files[1].Range
	f.requireNoError(os.Remove(filepath.Join(f.path, damaged.GetIndexCopyName()))) // As in an archive of release 0.4.0.
	f.requireExport(f.path)
	f.flipBit(damaged.GetFileName(), -1000)
	if transfers, err := f.readFeed(f.newPool(f.serveArchive(true))); err != nil || !slices.Equal(transfers, f.sent) {
		t.Errorf("transfer_count=%d error=%v, expected %d", len(transfers), err, len(f.sent))
	}
	if names := f.verifyArchive(f.path).DamagedFiles; !slices.Equal(names, []string{damaged.GetFileName()}) {
		t.Errorf("damaged_files=%v, expected %s", names, damaged.GetFileName())
	}
	f.requireExport(f.path) // It needs no other source.
	f.requireNoError(os.Remove(filepath.Join(f.path, damaged.GetFileName())))
	if transfers, err := f.readFeed(f.newPool(f.path)); !errors.Is(err, sdk.ErrArchiveUnreadable) || !strings.Contains(err.Error(), damaged.GetFileName()) {
		t.Errorf("transfer_count=%d error=%v, expected the missing file", len(transfers), err)
	}
	nodes := f.newPool(f.path)
	changes, err := nodes.GetVerifier().ListBalanceChanges(t.Context(), nodes.GetCurrent(), 1, types.Position{}, sdk.GetSlotEnd(2))
	if err != nil || len(changes) != 2 {
		t.Errorf("changes=%+v error=%v, expected the 2 credits before the missing file", changes, err)
	}
}

// refuseWhileSyncing answers as a node does that is not ready: 503 for an open slot's segments, and for each root that it lacks.
func (f *fixture) refuseWhileSyncing(request *http.Request) (*http.Response, error) {
	response, err := f.RoundTrip(request)
	path := request.URL.Path
	hasRoot := strings.Contains(path, "/0x") && !strings.Contains(path, "/transfers/")
	if err == nil && (strings.HasSuffix(path, "/segments") || response.StatusCode == http.StatusGone && hasRoot) {
		err = response.Body.Close()
		response.StatusCode, response.Body = http.StatusServiceUnavailable, io.NopCloser(strings.NewReader(`{"error":"syncing"}`))
	}
	return response, err
}

func TestSyncingNodeServesAnOpenSlot(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(1)
	for range 5 {
		f.submitTransfer(0)
		f.AddSegment()
	}
	f.FinalizeHead()
	if transfers, err := f.readFeed(f.NewPool(0, sdktest.TransportFunc(f.refuseWhileSyncing))); err != nil || !slices.Equal(transfers, f.sent) {
		t.Errorf("transfer_count=%d error=%v, expected %d", len(transfers), err, len(f.sent))
	}
}

func TestSyncingNodeProvesArchivedAndRetainedTransfers(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(8)
	f.requireExport(f.path)
	f.submitTransfer(0)
	f.AddBlock() // Its receipt needs a link from a later record.
	slot := f.GetFinalizedPosition().GetSlot() + 1
	f.AddBlock()
	f.advanceSlots(2)
	f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: slot, IsSyncing: true})
	transport := sdktest.TransportFunc(f.refuseWhileSyncing)
	for transfer, source := range map[types.Transfer]*archive.Archive{f.sent[2]: f.openArchive(f.path), f.sent[8]: nil} {
		f.Archive = source
		if status, err := f.NewPool(0, transport).GetTransferStatus(t.Context(), transfer.ID()); err != nil || status.Status != sdk.StatusSettled {
			t.Errorf("has_archive=%t: status=%+v error=%v, expected settled", source != nil, status, err)
		}
	}
}

func TestFollowFeedOutlastsAnOutageOfTheArchive(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.requireExport(f.path)
	f.pruneBefore(12)
	blockPath := filepath.Join(f.path, archive.BlockDirectoryName)
	f.requireNoError(os.Rename(blockPath, blockPath+".moved"))
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Minute, func() { f.requireNoError(os.Rename(blockPath+".moved", blockPath)) })
		errHandled, itemCount := errors.New("a page is handled"), 0
		err := f.newPool(f.path).FollowFeed(t.Context(), 0, sdk.Cursor{}, func(page sdk.FeedPage) error {
			itemCount = len(page.Items)
			return errHandled
		})
		if !errors.Is(err, errHandled) || itemCount != len(f.sent) {
			t.Errorf("item_count=%d error=%v, expected %d items after the outage", itemCount, err, len(f.sent))
		}
	})
}

func TestOldestBlockProvesThePositionOfItsPrunedParent(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(3)
	f.SkipToSlot(9)
	f.advanceSlots(1)
	f.submitTransfer(0)
	f.AddViewChange()
	f.advanceSlots(2)
	chain := f.GetFinalizedChain()
	viewChange := slices.IndexFunc(chain, func(snapshot consensus.Snapshot) bool { return snapshot.Block.Header.Position.GetView() > 0 })
	afterEmptySlots := slices.IndexFunc(chain, func(snapshot consensus.Snapshot) bool { return snapshot.Block.Header.Position.GetSlot() == 9 })
	for _, index := range []int{viewChange, afterEmptySlots} {
		parent := chain[index-1].Block
		nodes := f.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			request.URL.Path = strings.Replace(request.URL.Path, parent.Root().String(), types.Root{1}.String(), 1) // The node knows no such block.
			return f.RoundTrip(request)
		}))
		finalized, err := nodes.GetVerifier().GetFinalizedHeader(t.Context(), nodes.GetCurrent())
		f.requireNoError(err)
		ids, err := nodes.GetVerifier().ListFinalizedBlocks(t.Context(), nodes.GetCurrent(), finalized, parent.Header.Position.GetSuccessor())
		if err != nil || ids[0].Root != chain[index].Block.Root() {
			t.Errorf("ids=%v error=%v, expected the block at position=%d first", ids, err, chain[index].Block.Header.Position)
		}
		hidingNodes := f.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			request.URL.Path = strings.Replace(request.URL.Path, parent.Root().String(), types.Root{1}.String(), 1)
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, parent.Header.Position.String(), parent.Header.Position.GetSuccessor().String(), 1)
			return f.RoundTrip(request)
		}))
		if ids, err := hidingNodes.GetVerifier().ListFinalizedBlocks(t.Context(), hidingNodes.GetCurrent(), finalized, parent.Header.Position); err == nil {
			t.Errorf("ids=%v, expected an error for a node that omits the block at position=%d", ids, parent.Header.Position)
		}
	}
}

func TestForgedArchiveHidesNoTransferOfTheNextOne(t *testing.T) {
	for name, forge := range map[string]func(*types.SignedBlock){
		"header":   func(block *types.SignedBlock) { block.Header.StateRoot[0] ^= 1 },
		"transfer": func(block *types.SignedBlock) { block.Body.Transfers[0].Transfer.Amount++ },
		"results":  func(block *types.SignedBlock) { block.Body.Results = nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			f.advanceSlots(12)
			f.requireExport(f.path)
			f.pruneBefore(12)
			intactPath := f.copyArchive()
			var id types.TransferID
			f.rewriteFile(1, func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
				id = blocks[1].Body.Transfers[0].Transfer.ID()
				forge(blocks[1])
				return blocks, record
			})
			if status, err := f.newPool(f.path, intactPath).GetTransferStatus(t.Context(), id); err != nil || status.Status != sdk.StatusSettled {
				t.Errorf("status=%+v error=%v, expected settled", status, err)
			}
			nodes := f.newPool(f.path, intactPath)
			if _, proven, err := nodes.GetVerifier().GetReceipt(t.Context(), nodes.GetCurrent(), id); err != nil || proven.ID != id {
				t.Errorf("receipt=%+v error=%v, expected that of id=%s", proven, err, id)
			}
		})
	}
}
