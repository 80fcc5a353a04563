package archiver_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/archiver"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestLaterExportsChangeNoBlockFile(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.requireExport(f.path) // Only the genesis is finalized.
	f.advanceSlots(6)
	f.requireExport(f.path)
	contents := map[string][]byte{}
	for index := range f.readManifest().Files {
		contents[f.getFileName(index)] = f.readFile(f.getFileName(index))
	}
	f.AddSegment() // The next file starts within a slot.
	f.FinalizeHead()
	f.requireExport(f.path)
	f.SkipToSlot(40)
	f.advanceSlots(3)
	f.requireExport(f.path)
	for name, content := range contents {
		if !bytes.Equal(f.readFile(name), content) {
			t.Errorf("file=%s has changed", name)
		}
	}
}

func TestExportResumesFromAnyManifest(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(4)
	f.requireExport(f.path)
	outdated := f.readFile(archive.ManifestName)
	f.ReplaceGroup()
	f.advanceSlots(12)
	f.requireExport(f.path)
	expected := f.readFile(archive.ManifestName)
	if len(f.readManifest().Handoffs.Records) != 1 {
		t.Fatal("the manifest has no handoff, expected 1")
	}
	f.pruneBefore(f.GetFinalizedPosition().GetSlot())
	for name, damage := range map[string]func(){
		"outdated":  func() { f.writeFile(archive.ManifestName, outdated) },
		"missing":   func() { f.requireNoError(os.Remove(filepath.Join(f.path, archive.ManifestName))) },
		"truncated": func() { f.writeFile(archive.ManifestName, expected[:len(expected)/2]) },
	} {
		damage()
		f.writeFile(".pending/incomplete", []byte{1})
		f.requireExport(f.path)
		pending, err := os.ReadDir(filepath.Join(f.path, ".pending"))
		if !bytes.Equal(f.readFile(archive.ManifestName), expected) || len(pending) > 0 || err != nil {
			t.Errorf("manifest=%s: pending=%v and error=%v, expected none and the earlier manifest", name, pending, err)
		}
	}
}

func TestDamageIsReportedUntilASourceHasTheBlocks(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, name string){
		"body":      func(f *fixture, name string) { f.flipBit(name, 100) },
		"index":     func(f *fixture, name string) { f.flipBit(name, -100) },
		"footer":    func(f *fixture, name string) { f.flipBit(name, -13) },
		"truncated": func(f *fixture, name string) { f.writeFile(name, f.readFile(name)[:500]) },
		"replaced":  func(f *fixture, name string) { f.writeFile(name, f.readFile(f.getFileName(0))) },
		"missing":   func(f *fixture, name string) { f.requireNoError(os.Remove(filepath.Join(f.path, name))) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			otherPath := filepath.Join(t.TempDir(), "other")
			f.advanceSlots(5)
			f.requireExport(f.path) // The second file ends where the other archive has no record.
			f.advanceSlots(9)
			f.requireExport(f.path)
			f.requireExport(otherPath)
			f.pruneBefore(14)
			expected := []string{f.getFileName(1)}
			damage(f, expected[0])
			f.requireNoError(os.Remove(filepath.Join(f.path, f.readManifest().Files[1].Range.GetIndexCopyName())))
			if actual := f.verifyArchive(f.path).DamagedFiles; !slices.Equal(actual, expected) {
				t.Errorf("Verify: damaged_files=%v, expected %v", actual, expected)
			}
			f.advanceSlots(2)
			status, err := f.exportTo(f.path)
			if err != nil || !slices.Equal(status.DamagedFiles, expected) || status.GetLastSlot() != f.GetFinalizedPosition().GetSlot() {
				t.Errorf("status=%+v and error=%v, expected damaged_files=%v and the later blocks", status, err, expected)
			}
			f.requireExport(f.path, otherPath)
		})
	}
}

func TestExportContinuesAfterAGapAndFillsItLater(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(4)
	f.requireExport(f.path)
	f.advanceSlots(20)
	f.pruneBefore(18)
	status, err := f.exportTo(f.path)
	if err != nil || len(status.Gaps) != 1 || status.Gaps[0].End.GetSlot() != 18 || status.GetLastSlot() != f.GetFinalizedPosition().GetSlot() {
		t.Fatalf("status=%+v and error=%v, expected a gap before slot=18 and the later blocks", status, err)
	}
	if result := f.verifyArchive(f.path); !errors.Is(result.CheckComplete(), archiver.ErrIncomplete) || len(result.Failures) > 0 {
		t.Errorf("verification=%+v, expected only the gap", result)
	}
	f.pruneBefore(11)
	status, err = f.exportTo(f.path)
	if err != nil || len(status.Gaps) != 1 || status.Gaps[0].End.GetSlot() != 11 {
		t.Fatalf("status=%+v and error=%v, expected a gap before slot=11", status, err)
	}
	f.pruneBefore(0)
	f.requireExport(f.path)
}

func TestArchiveFromALaterSlotIsExtendedToTheGenesis(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.fromSlot = 7
	status, err := f.exportTo(f.path)
	if err != nil || status.CheckComplete() != nil || f.readManifest().Files[0].Range.From.GetSlot() != 7 {
		t.Fatalf("status=%+v and error=%v, expected a complete archive from slot=7", status, err)
	}
	f.fromSlot = 0
	f.requireExport(f.path)
	for index := range f.readManifest().Files {
		f.flipBit(f.getFileName(index), 100)
	}
	f.requireExport(f.path)
}

func TestExportRefusesAlteredBlocks(t *testing.T) {
	const signatureOffset = 250
	for name, offset := range map[string]int{"result": -1, "proposer signature": signatureOffset} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			f.advanceSlots(3)
			f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
				if strings.Contains(path, "/blocks/") {
					body[(len(body)+offset)%len(body)] ^= 1
				}
				return body
			}})
			if status, err := f.exportTo(f.path); err == nil || !strings.Contains(err.Error(), "ARCHIVE-VERIFY-1") || status.FileCount > 0 {
				t.Errorf("status=%+v and error=%v, expected no file and ARCHIVE-VERIFY-1", status, err)
			}
		})
	}
}

func TestExportRefusesALockedOrForeignArchive(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(2)
	f.requireExport(f.path)
	exporter, err := f.openExporter(f.path)
	f.requireNoError(err)
	if _, err := f.openExporter(f.path); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("error=%v, expected the lock's", err)
	}
	f.requireNoError(exporter.Close())
	foreign := &fixture{Network: sdktest.NewNetwork(2, 1), t: t}
	for range 2 {
		if _, err := foreign.exportTo(f.path); !errors.Is(err, archive.ErrWrongChain) {
			t.Errorf("error=%v, expected ErrWrongChain", err)
		}
		f.requireNoError(os.RemoveAll(filepath.Join(f.path, archive.ManifestName)))
	}
}

func TestFollowOutlastsAnOutageAndPruning(t *testing.T) {
	f := newFixture(t, types.Version3)
	synctest.Test(t, func(t *testing.T) {
		f.t = t
		exporter, err := f.openExporter(f.path)
		f.requireNoError(err)
		defer exporter.Close()
		ctx, cancel := context.WithCancel(t.Context())
		go exporter.FollowChain(ctx)
		for round := range 5 {
			f.advanceSlots(fileSlots)
			f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
			time.Sleep(3 * time.Second)
			f.pruneBefore(uint64(max(round-1, 0)) * fileSlots)
			time.Sleep(3 * time.Second)
		}
		cancel()
		synctest.Wait()
	})
	f.t = t
	for line := range strings.Lines(f.log.String()) {
		if !strings.Contains(line, "level=INFO") && !strings.Contains(line, "connection reset") {
			t.Errorf("log=%q, expected no failure but the outage", line)
		}
	}
	result := f.verifyArchive(f.path)
	if slot := f.GetFinalizedPosition().GetSlot(); result.CheckComplete() != nil || result.GetLastSlot() != slot-slot%fileSlots {
		t.Errorf("verification=%+v, expected every file before slot=%d", result, slot)
	}
}

// rewriteFile gives a file valid checksums after alter has changed its content.
func (f *fixture) rewriteFile(fileIndex int,
	alter func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord)) {
	manifest := f.readManifest()
	entry := &manifest.Files[fileIndex]
	var output bytes.Buffer
	f.requireNoError(f.openArchive(f.path).VisitFile(f.t.Context(), *entry, func(file *archive.File, content io.ReaderAt) (err error) {
		blocks := make([]*types.SignedBlock, len(file.Blocks))
		for index := range blocks {
			blocks[index], err = file.ReadBlock(content, index)
			f.requireNoError(err)
		}
		blocks, record := alter(blocks, &file.Records[0])
		writer := archive.NewFileWriter(&output, f.GenesisRoot)
		for _, block := range blocks {
			f.requireNoError(writer.AddBlock(block))
		}
		*entry, err = writer.Finish(entry.Range, record)
		return err
	}))
	f.writeFile(entry.Range.GetFileName(), output.Bytes())
	f.writeFile(archive.ManifestName, manifest.Encode())
}

var forgeries = map[string]func([]*types.SignedBlock, *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord){
	"changed amount": func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		blocks[1].Body.Transfers[0].Transfer.Amount++
		return blocks, record
	},
	"omitted first block": func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		return blocks[1:], record
	},
	"omitted inner block": func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		return slices.Delete(blocks, 1, 2), record
	},
	"invalid record": func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		record.Proof.Commit.Signature = blocks[0].Signature
		return blocks, record
	},
}

func TestVerifyFindsForgeriesWithValidChecksums(t *testing.T) {
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			f.advanceSlots(12)
			f.requireExport(f.path)
			f.rewriteFile(1, forge)
			if result := f.verifyArchive(f.path); !slices.Equal(result.DamagedFiles, []string{f.getFileName(1)}) ||
				!strings.Contains(result.Failures[0], "ARCHIVE-VERIFY") {
				t.Errorf("verification=%+v, expected a failure of the second file", result)
			}
		})
	}
}

func TestVerifyNeedsARecordAfterTheLastBlock(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(8)
	f.requireExport(f.path)
	removeRecord := func(blocks []*types.SignedBlock, _ *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		return blocks, nil
	}
	f.rewriteFile(0, removeRecord)
	f.requireNoError(f.verifyArchive(f.path).CheckComplete())
	f.rewriteFile(1, removeRecord)
	if result := f.verifyArchive(f.path); len(result.DamagedFiles) != 2 {
		t.Errorf("verification=%+v, expected 2 unproved files", result)
	}
}

func TestExportReportsTheMissingEndAsAGap(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(4)
	f.requireExport(f.path)
	end := f.readManifest().GetEnd()
	f.advanceSlots(4)
	last := f.GetFinalizedPosition()
	f.advanceSlots(4)
	f.pruneBefore(last.GetSlot() + 2)
	exporter, err := f.openExporter(f.path)
	f.requireNoError(err)
	defer exporter.Close()
	f.requireNoError(exporter.ExportUntil(t.Context(), last))
	if gaps, expected := exporter.GetStatus().Gaps, (archive.Range{From: end, End: last.GetSuccessor()}); !slices.Equal(gaps, []archive.Range{expected}) {
		t.Errorf("gaps=%v, expected %v", gaps, expected)
	}
}

func TestFollowLeavesANodeThatIsStuckBehind(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.staleNode = newStaleFixture(t)
	f.staleNode.advanceSlots(5)
	f.advanceSlots(5)
	f.advanceSlots(14)
	f.pruneBefore(13)
	synctest.Test(t, func(t *testing.T) {
		f.t = t
		exporter, err := f.openExporter(f.path)
		f.requireNoError(err)
		defer exporter.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		exporter.FollowChain(ctx)
		gap := archive.Range{From: f.staleNode.GetFinalizedPosition().GetSuccessor(), End: types.NewPlainPosition(13)}
		if status := exporter.GetStatus(); status.GetLastSlot() != 20 || !slices.Equal(status.Gaps, []archive.Range{gap}) {
			t.Errorf("status=%+v, expected the blocks up to slot=20 without the gap of %s", status, gap)
		}
		if slot := f.newPool().GetHistory(t.Context()).EarliestNodeSlot; slot != 13 {
			t.Errorf("earliest_node_slot=%d, expected 13, from which the nodes have no gap", slot)
		}
	})
}

func TestLostFileLeavesItsCopyReadable(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.requireExport(f.path)
	f.pruneBefore(12)
	second := &fixture{Network: f.Network, t: t, path: f.copyArchive()}
	lost := f.readManifest().Files[1]
	f.requireNoError(os.Remove(filepath.Join(f.path, lost.Range.GetFileName())))
	_, err := f.exportTo(f.path)
	f.requireNoError(err)
	manifest := f.readManifest()
	if entry := manifest.Files[1]; !entry.IsDamaged || entry.Size != lost.Size {
		t.Errorf("entry=%+v, expected is_damaged and size=%d", entry, lost.Size)
	}
	f.requireNoError(os.Remove(filepath.Join(second.path, lost.Range.GetIndexCopyName())))
	for _, size := range []uint64{0, lost.Size - 437, lost.Size + 1} { // Release 0.4.0 listed the size of the damaged file, or of its replacement.
		manifest.Files[1].Size = size
		second.writeFile(archive.ManifestName, manifest.Encode())
		for _, location := range []string{second.path, second.serveArchive(true), second.serveArchive(false)} {
			f.requireNoError(f.verifyArchive(location).CheckComplete())
			_, _, err := f.newPool(location).GetVerifier().GetReceipt(t.Context(), f.newPool(location).GetCurrent(), f.sent[5].ID())
			f.requireNoError(err)
		}
	}
	f.requireExport(f.path, second.path)
}

func TestVerifyFindsOmittedBlocksAtTheStartOfTheArchive(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.fromSlot = 5
	_, err := f.exportTo(f.path)
	f.requireNoError(err)
	f.rewriteFile(0, forgeries["omitted first block"])
	if result := f.verifyArchive(f.path); !slices.Equal(result.DamagedFiles, []string{f.getFileName(0)}) {
		t.Errorf("verification=%+v, expected a failure of the first file", result)
	}
}

func TestVerifyBlamesAManifestThatLacksHandoffs(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(4)
	f.ReplaceGroup()
	f.advanceSlots(12)
	f.requireExport(f.path)
	f.requireNoError(os.Remove(filepath.Join(f.path, archive.ManifestName)))
	exporter, err := f.openExporter(f.path) // It rebuilds the manifest without asking a node.
	f.requireNoError(err)
	f.requireNoError(exporter.Close())
	if result := f.verifyArchive(f.path); !slices.Equal(result.DamagedFiles, []string{archive.ManifestName}) {
		t.Errorf("verification=%+v, expected a failure of only the manifest", result)
	}
	f.requireExport(f.path)
}

func TestVerifyNeedsAProofOfTheEndOfTheLastRange(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(8)
	f.requireExport(f.path)
	manifest := f.readManifest()
	claimed := archive.Range{From: manifest.Files[0].Range.From, End: manifest.GetEnd()}
	var output bytes.Buffer
	f.rewriteFile(0, func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		writer := archive.NewFileWriter(&output, f.GenesisRoot)
		for _, block := range blocks {
			f.requireNoError(writer.AddBlock(block))
		}
		entry, err := writer.Finish(claimed, record)
		f.requireNoError(err)
		manifest.Files = []archive.FileEntry{entry}
		return blocks, record
	})
	f.writeFile(claimed.GetFileName(), output.Bytes())
	f.writeFile(archive.ManifestName, manifest.Encode())
	if result := f.verifyArchive(f.path); !slices.Equal(result.DamagedFiles, []string{claimed.GetFileName()}) {
		t.Errorf("verification=%+v, expected a failure of the file that lacks the end of its range", result)
	}
}

func TestFollowStoresNewBlocksDuringASlowRepair(t *testing.T) {
	f := newFixture(t, types.Version3)
	other := &fixture{Network: f.Network, t: t, path: filepath.Join(t.TempDir(), "other")}
	f.advanceSlots(39)
	f.requireExport(other.path)
	for index := range 9 {
		other.rewriteFile(index, forgeries["changed amount"])
	}
	f.pruneBefore(36)
	synctest.Test(t, func(t *testing.T) {
		f.t, f.refusalDelay = t, 300*time.Millisecond
		exporter, err := f.openExporter(f.path, other.path)
		f.requireNoError(err)
		defer exporter.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 3*fileSlots*time.Second)
		defer cancel()
		exporter.FollowChain(ctx)
		if status := exporter.GetStatus(); status.GetLastSlot() < 36 {
			t.Errorf("status=%+v after the time of three files, expected the blocks that the node keeps", status)
		}
	})
}

func TestFollowStoresNewBlocksWhileItProvesOneFileOfASlowArchive(t *testing.T) {
	for name, hasFalseNode := range map[string]bool{"correct node": false, "false node": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			otherPath := filepath.Join(t.TempDir(), "other")
			f.advanceSlots(40)
			f.ReplaceGroup()
			f.advanceSlots(12)
			f.requireExport(otherPath)
			f.pruneBefore(f.GetFinalizedPosition().GetSlot() - fileSlots)
			if hasFalseNode {
				f.staleNode = newStaleFixture(t)
				f.staleNode.advanceSlots(2)
				f.staleNode.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 1_000_000, AlterResponse: claimLaterFinality})
			}
			synctest.Test(t, func(t *testing.T) {
				f.t, f.archiveTransport = t, archiveServer(func(string) time.Duration { return 5 * time.Second })
				go func() {
					for range 8 {
						time.Sleep(fileSlots * time.Second)
						f.advanceSlots(fileSlots - 1)
						f.pruneBefore(f.GetFinalizedPosition().GetSlot() - 3*fileSlots)
					}
				}()
				endTime := time.Now().Add(5 * time.Minute)
				status := f.runFollow(f.path, func(archiver.Status) bool { return time.Now().After(endTime) }, archiveServerURL+otherPath)
				if slot := f.GetFinalizedPosition().GetSlot(); status.CheckComplete() != nil || status.GetLastSlot() < slot-slot%fileSlots {
					t.Errorf("status=%+v, expected every file before slot=%d", status, slot)
				}
				time.Sleep(time.Minute) // A shared request outlives its callers.
			})
		})
	}
}

// claimLaterFinality alters only the unproved status of a node.
func claimLaterFinality(path string, body []byte) []byte {
	if !strings.HasSuffix(path, "/node/syncing") {
		return body
	}
	return regexp.MustCompile(`("finalized_(?:slot|position)":)"\d+"`).ReplaceAll(body, []byte(`$1"2000000"`))
}

func TestVerifyReportsASilentFileAsUnverifiedAndContinues(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(16)
	f.requireExport(f.path)
	silentName := f.getFileName(1)
	f.flipBit(f.getFileName(3), 100)
	synctest.Test(t, func(t *testing.T) {
		f.t, f.archiveTransport = t, archiveServer(func(path string) time.Duration {
			if strings.HasSuffix(path, silentName) {
				return time.Hour
			}
			return 0
		})
		result := f.verifyArchive(archiveServerURL + f.path)
		if !slices.Equal(result.DamagedFiles, []string{f.getFileName(3)}) || !slices.Equal(result.UnverifiedFiles, []string{silentName}) {
			t.Errorf("verification=%+v, expected the second file as unverified and the fourth as damaged", result)
		}
		if result.DamagedFiles = nil; result.CheckComplete() == nil {
			t.Error("CheckComplete accepts an unverified file")
		}
	})
}

func TestVerifyNamesEachFileWithAFalseSetNumber(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(16)
	f.requireExport(f.path)
	for _, index := range []int{1, 3} {
		f.rewriteFile(index, func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
			record.SetNumber++
			if index == 1 {
				record.Proof.Data.SetsRoot[0] ^= 1
			}
			return blocks, record
		})
	}
	if result, expected := f.verifyArchive(f.path), []string{f.getFileName(1), f.getFileName(3)}; !slices.Equal(result.DamagedFiles, expected) {
		t.Errorf("verification=%+v, expected damaged_files=%v", result, expected)
	}
}
