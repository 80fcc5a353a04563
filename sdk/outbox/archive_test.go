package outbox_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/archiver"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// archiveAndPrune exports the history from fromSlot on for the later pools, and prunes it from the nodes.
func (f *fixture) archiveAndPrune(fromSlot uint64) (path string) {
	f.t.Helper()
	path = f.t.TempDir()
	exporter, err := archiver.Open(f.t.Context(), archiver.Options{
		Chain: f.Chain, Nodes: f.NewPool(0, f.Network), Path: path, FromSlot: fromSlot, Logger: slog.New(slog.DiscardHandler),
	})
	f.requireNoError(err)
	f.requireNoError(errors.Join(exporter.ExportUntil(f.t.Context(), f.GetFinalizedPosition()), exporter.Close()))
	f.Archive, err = archive.Open([]string{path}, archive.Options{GenesisRoot: f.GenesisRoot})
	f.requireNoError(err)
	f.pruneBeforeCheckpoint()
	return path
}

func (f *fixture) pruneBeforeCheckpoint() {
	slot := f.GetFinalizedPosition().GetSlot()
	f.setEveryBehavior(sdktest.Behavior{EarliestSlot: slot - slot%f.Config.SlotsPerEpoch - 1})
}

// archiveBeforeGap pays in a slot after 10, archives the history from fromSlot on, and then loses a later payment's block.
func (f *fixture) archiveBeforeGap(fromSlot uint64) (path string, archived []outbox.Payment) {
	f.t.Helper()
	f.advanceSlots(10)
	archived = newPayments(0, 1, 1)
	box := f.openOutbox(f.newPath(), 0)
	f.sendUntilFinalized(box, archived)
	f.requireNoError(box.Close())
	f.advanceSlots(20)
	path = f.archiveAndPrune(fromSlot)
	box = f.openOutbox(f.newPath(), 0)
	f.sendUntilFinalized(box, newPayments(0, 2, 1))
	f.requireNoError(box.Close())
	f.advanceSlots(40)
	f.pruneBeforeCheckpoint()
	return path, archived
}

// requireArchivedUETR requires that another account cannot pay the UETR of paid.
func (f *fixture) requireArchivedUETR(box *outbox.Outbox, paid outbox.Payment) {
	f.t.Helper()
	paid.Sender += sdktest.MemberCount
	if results, err := box.CheckWithRetry(f.t.Context(), []outbox.Payment{paid}); !errors.Is(err, outbox.ErrConflict) {
		f.t.Fatalf("results=%+v and error=%v, expected ErrConflict", results, err)
	}
}

func TestGapIsNotAcceptedWhileABlockFileIsUnreadable(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, archived := f.archiveBeforeGap(0)
		blocksPath := filepath.Join(path, archive.BlockDirectoryName)
		f.requireNoError(os.Rename(blocksPath, blocksPath+".moved"))
		box := f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true})
		if _, err := box.Check(f.t.Context(), newPayments(4, 0, 1)); !errors.Is(err, sdk.ErrInconclusive) {
			f.t.Fatalf("error=%v, expected ErrInconclusive", err)
		}
		f.requireNoError(os.Rename(blocksPath+".moved", blocksPath))
		f.requireArchivedUETR(box, archived[0])
	})
}

func TestArchivedBlocksBetweenTwoGapsAreReadBeforeTheGapIsAccepted(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		_, archived := f.archiveBeforeGap(5)
		box := f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true})
		f.requireArchivedUETR(box, archived[0])
		f.sendUntilFinalized(box, newPayments(4, 100, 1))
	})
}

func TestFormat1WithoutARecordIsConvertedWithAnArchive(t *testing.T) {
	t.Parallel()
	runOnVersion(t, types.Version1, func(f *fixture) {
		path, finalized := f.restoreFormat1WithoutRecord()
		f.advanceSlots(40)
		f.archiveAndPrune(0)
		f.requireNoError(f.checkKnown(path, finalized))
		f.sendUntilFinalized(f.openOutbox(path, 0), newPayments(0, 200, 1))
	})
}

func TestGapIsNotAcceptedWhileTheArchiveIsUnreadable(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		paid := newPayments(0, 0, 3)
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), paid)
		f.advanceSlots(40)
		archivePath := f.archiveAndPrune(0)
		f.requireNoError(os.Rename(archivePath, archivePath+".moved"))
		box := f.openWith(f.newPath(), outbox.Options{AllowHistoryGap: true})
		if _, err := box.Check(f.t.Context(), newPayments(4, 0, 1)); !errors.Is(err, sdk.ErrInconclusive) {
			f.t.Fatalf("error=%v, expected ErrInconclusive", err)
		}
		f.requireNoError(os.Rename(archivePath+".moved", archivePath))
		results, err := box.CheckWithRetry(f.t.Context(), paid)
		if err != nil || results[0].IsNew {
			f.t.Fatalf("results=%+v and error=%v, expected the archived payments", results, err)
		}
	})
}

func TestIncomingPaymentsAreReadFromAnArchiveWithoutTheGenesis(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(10)
		paid := []outbox.Payment{{UETR: outbox.NewUETR(), Sender: 0, Recipient: 1, Amount: 5}}
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), paid)
		f.advanceSlots(40)
		f.archiveAndPrune(5)
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{1}})
		f.advanceSlots(3)
		if results, err := box.Lookup(f.t.Context(), paid[0].UETR); err != nil || !results[0].IsIncoming {
			f.t.Fatalf("results=%+v and error=%v, expected the archived incoming payment", results, err)
		}
	})
}

func TestIncomingPaymentsAreReadFromEveryArchivedRange(t *testing.T) {
	t.Parallel()
	for name, fromSlot := range map[string]uint64{"between two gaps": 5, "added after the gap was stored": 0} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				_, archived := f.archiveBeforeGap(fromSlot)
				path, options, source := f.newPath(), outbox.Options{Members: []uint64{archived[0].Recipient % sdktest.MemberCount}}, f.Archive
				if fromSlot == 0 {
					f.Archive = nil
					box := f.openWith(path, options)
					f.advanceSlots(3)
					time.Sleep(time.Second)
					f.requireNoError(box.Close())
					f.Archive = source
				}
				box := f.openWith(path, options)
				f.advanceSlots(3)
				time.Sleep(3 * time.Second)
				if results, err := box.Lookup(f.t.Context(), archived[0].UETR); len(results) != 1 || !results[0].IsIncoming {
					f.t.Fatalf("results=%+v and error=%v, expected the archived incoming payment", results, err)
				}
			})
		})
	}
}
