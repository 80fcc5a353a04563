package archiver_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/audit"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 1187 remains if no source has some headers before a change of the validator set.
func TestIntactFileBeforeLostHeadersAndASetChangeIsReadable(t *testing.T) {
	for name, loseHeaders := range map[string]func(f *fixture){
		"gap": func(f *fixture) { f.unlistFile(1) },
		"damaged index without a copy": func(f *fixture) {
			f.requireNoError(os.Remove(filepath.Join(f.path, f.readManifest().Files[1].Range.GetIndexCopyName())))
			f.flipBit(f.getFileName(1), -1000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, types.Version3)
			f.advanceSlots(12)
			f.ReplaceGroup()
			f.advanceSlots(12)
			f.requireExport(f.path)
			f.pruneBefore(f.GetFinalizedPosition().GetSlot())
			loseHeaders(f)
			_, err := f.newPool(f.path).GetTransferStatus(t.Context(), f.sent[0].ID())
			knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrHistoryUnavailable), "error=%v, expected the status of a transfer in the first file", err)
		})
	}
}

// addUncertifyingBlock finalizes a block that is too late to certify its parent, and returns the parent's slot.
func (f *fixture) addUncertifyingBlock() (parentSlot uint64) {
	f.advanceSlots(4)
	parentSlot = f.GetFinalizedPosition().GetSlot() + 1
	f.SkipToSlot(parentSlot + types.MaxCertificateAge + 2)
	f.advanceSlots(2)
	return parentSlot
}

// Bug 1186 remains after a gap, if the first stored block does not certify its parent.
func TestVerifyFindsAnOmittedBlockThatItsChildDoesNotCertify(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.fromSlot = f.addUncertifyingBlock()
	_, err := f.exportTo(f.path)
	f.requireNoError(err)
	f.rewriteFile(0, forgeries["omitted first block"])
	result := f.verifyArchive(f.path)
	knownbugs.ExpectFailure(t, len(result.Failures) == 0, "verification=%+v, expected a failure of the first file", result)
}

// Bug 1108 remains if the oldest block follows empty slots, and does not certify its parent.
func TestEarliestSlotIsReadableBeforeABlockThatDoesNotCertifyItsParent(t *testing.T) {
	f := newFixture(t, types.Version3)
	earliestSlot := f.addUncertifyingBlock() + 1
	f.pruneBefore(earliestSlot)
	nodes := f.newPool()
	finalized, err := nodes.GetVerifier().GetFinalizedHeader(t.Context(), nodes.GetCurrent())
	f.requireNoError(err)
	_, err = nodes.GetVerifier().ListFinalizedBlocks(t.Context(), nodes.GetCurrent(), finalized, types.NewPlainPosition(earliestSlot))
	knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrHistoryUnavailable), "error=%v, expected the blocks from earliest_slot=%d", err, earliestSlot)
}

// Bug 1471: a reader stops at empty slots between the archive's end and the node's earliest slot.
func TestFeedCrossesEmptySlotsThatNoSourceLists(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(4)
	f.FinalizeHead()
	f.requireExport(f.path)
	earliestSlot := f.GetFinalizedPosition().GetSlot() + 3
	f.SkipToSlot(earliestSlot)
	f.advanceSlots(4)
	f.pruneBefore(earliestSlot)
	transfers, err := f.readFeed(f.newPool(f.path))
	knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrHistoryUnavailable), "transfer_count=%d error=%v, expected %d", len(transfers), err, len(f.sent))
}

// Bug 1470: the metric earliest_node_slot has this unproved value, so one node can silence PuddlewickArchiveNearPruning.
func TestOneNodeCannotLowerTheEarliestNodeSlot(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(20)
	f.pruneBefore(16)
	f.staleNode = newStaleFixture(t)
	f.staleNode.advanceSlots(2)
	f.staleNode.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: claimLaterFinality})
	slot := f.newPool().GetNodeHistory(t.Context()).EarliestNodeSlot
	knownbugs.ExpectFailure(t, slot < 16, "earliest_node_slot=%d, expected 16", slot)
}

// Bug 1515 remains in part: a last record that fits no known set looks like one of a set whose handoff is missing.
func TestVerifyDoesNotBlameTheManifestForAForgedLastRecord(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(4)
	f.requireExport(f.path)
	f.rewriteFile(0, func(blocks []*types.SignedBlock, record *types.FinalizedRecord) ([]*types.SignedBlock, *types.FinalizedRecord) {
		record.SetNumber++
		record.Proof.Data.SetsRoot[0] ^= 1
		return blocks, record
	})
	result := f.verifyArchive(f.path)
	if name := f.getFileName(0); !slices.Contains(slices.Concat(result.DamagedFiles, result.UnverifiedFiles), name) {
		t.Fatalf("verification=%+v, expected it to list file=%s", result, name)
	}
	knownbugs.ExpectFailure(t, slices.Contains(result.DamagedFiles, archive.ManifestName), "damaged_files=%v, expected only the block file", result.DamagedFiles)
}

// Bug 1472: an audit prefers one location for a whole replay, so it fails if each location has another forged file.
func TestAuditCombinesArchivesWithDifferentForgedFiles(t *testing.T) {
	f := newFixture(t, types.Version3)
	f.advanceSlots(12)
	f.requireExport(f.path)
	other := &fixture{Network: f.Network, t: t, path: f.copyArchive()}
	f.rewriteFile(0, forgeries["omitted inner block"])
	other.rewriteFile(1, forgeries["omitted inner block"])
	network, err := sdk.OpenNetwork(f.ServeBank(t).NetworkPath)
	f.requireNoError(err)
	_, err = audit.RunArchive(t.Context(), network, f.openArchive(f.path, other.path), nil)
	knownbugs.ExpectFailure(t, err != nil, "error=%v, expected none", err)
}
