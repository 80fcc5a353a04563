// Package generate defines the cases of spec/vectors/. Each case states by hand
// which rule must reject it, if any, and generation fails if the executable
// spec disagrees; so the cases also test the executable spec.
package generate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

// File is one vector file.
type File struct {
	Name  string
	Cases []vectors.Case
}

// GenerateFiles returns every vector file. The result is deterministic.
func GenerateFiles() ([]File, error) {
	suites := []*suite{
		newSuite("ssz", addEncodingCases),
		newSuite("clock", addClockCases),
		newSuite("readiness", addReadinessCases),
		newSuite("ed25519", addEd25519Cases),
		newSuite("bls", addBLSCases),
		newSuite("transfer", addTransferIDCases),
		newSuite("genesis", addGenesisCases),
		newSuite("proposers", addProposerCases),
		newSuite("transition", addHeaderCases, addCertificateCases, addEvidenceCases, addLedgerCases, addPrecedenceCases, addLargeBlockCases, addCancellingKeyCases),
		newSuite("operation", addAuthorityCases, addSupplyCases, addMemberCases, addAccountCases, addSetChangeCases, addPromotionCases, addRemovalCases),
		newSuite("credential", addCredentialCases),
		newSuite("record", addRecordCases, addBlockRecordCases),
		newSuite("bundle", addBundleCases, addBlockBundleCases),
		newSuite("receipt", addReceiptCases, addBlockReceiptCases, addSegmentReceiptCases),
		newSuite("fork_choice", addImportCases, addFinalityCases, addProposalCases, addDivergenceCases, addRollbackCases),
		newSuite("gossip", addBlockTopicCases, addManifestTopicCases, addPreviewTopicCases, addRouteTopicCases, addOperationTopicCases, addEvidenceTopicCases),
		newSuite("grid", addCollectorCases, addFrameCases, addCollectionCases, addFlushCases, addInvalidSignatureCases, addDevelopmentCases),
		newVersion2Suite("transition", addHeaderCases, addCertificateCases, addEvidenceCases,
			addLedgerCases, addPrecedenceCases, addParentCertificateCases, addScheduleCases),
		newVersion2Suite("operation", addAuthorityCases, addSupplyCases, addPromotionCases, addRemovalCases, addWeakKeyCases, addParameterCases),
		newVersion2Suite("fork_choice", addImportCases, addFinalityCases, addBlockFinalityCases, addHighestCertificateCases, addFinalityFirstCases,
			addEarlyHeadCases, addRetiredSetCases, addVersion2GossipCases),
		newSuite("upgrade", addUpgradeCases, addBoundaryCases, addUpgradeScriptCases),
		newVersion2Suite("upgrade", addVersion3UpgradeCases, addPostponedUpgradeCases, addUpgradeBundleCases),
		newVersion3Suite("transition", addPositionCases, addSegmentProposerCases, addSegmentCertificateCases, addAttendanceCases, addSegmentSetCases,
			addSlotLimitCases, addUnsupportedVersionCases, addCertificateCases, addPrecedenceCases),
		newVersion3Suite("ledger", addReferenceCases, addBlockingCases, addWindowCases),
		newVersion3Suite("operation", addIntervalCases, addSuspensionCases, addNonceStepCases),
		newVersion3Suite("bundle", addSegmentBundleCases),
		newVersion3Suite("fork_choice", addSegmentImportCases, addSegmentProposalCases, addSegmentGossipCases, addReferenceReorgCases, addFinalityFirstCases,
			addEarlyHeadCases),
		newVersion3Suite("grid", addSegmentGridCases),
	}
	var workers sync.WaitGroup
	for _, s := range suites {
		workers.Go(func() {
			for _, addCases := range s.sections {
				addCases(s)
			}
		})
	}
	workers.Wait()
	var files []File
	var errs []error
	for _, s := range suites {
		files, errs = append(files, File{strings.ReplaceAll(s.name, "/", "_") + ".jsonl.gz", s.cases}), append(errs, s.errs...)
	}
	return files, errors.Join(errs...)
}

// suite collects the cases of one file.
type suite struct {
	name string
	// version is the protocol version of each genesis.
	version  uint64
	sections []func(*suite)
	cases    []vectors.Case
	errs     []error
}

func newSuite(name string, sections ...func(*suite)) *suite {
	return &suite{name: name, version: types.Version1, sections: sections}
}

func newVersion2Suite(name string, sections ...func(*suite)) *suite {
	return &suite{name: "v2/" + name, version: types.Version2, sections: sections}
}

func newVersion3Suite(name string, sections ...func(*suite)) *suite {
	return &suite{name: "v3/" + name, version: types.Version3, sections: sections}
}

// requireEqual records an error unless actual, a property of the case with the given name, is as expected.
func (s *suite) requireEqual(name string, actual, expected any) {
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		s.errs = append(s.errs, fmt.Errorf("%s/%s: actual=%v, expected %v", s.name, name, actual, expected))
	}
}

// addPassing adds a case in which nothing is rejected. rules lists the ids that it shows, separated by spaces.
func (s *suite) addPassing(name string, input vectors.Input, rules string) {
	s.addCase(name, input, "", rules)
}

// addFailing adds a case that exactly the given rules reject.
func (s *suite) addFailing(name string, input vectors.Input, rules string) {
	s.addCase(name, input, rules, "")
}

func (s *suite) addCase(name string, input vectors.Input, failingRules, passingRules string) {
	c := vectors.NewCase(s.name+"/"+name, input)
	s.requireEqual(name, c.Fails, strings.Fields(failingRules))
	s.appendCase(c, passingRules)
}

func (s *suite) appendCase(c vectors.Case, passingRules string) {
	c.Passes = append(c.Passes, strings.Fields(passingRules)...)
	s.cases = append(s.cases, c)
}

// listRules returns the ids prefix-first to prefix-last, followed by a space.
func listRules(prefix string, first, last int) (rules string) {
	for number := first; number <= last; number++ {
		rules += fmt.Sprintf("%s-%d ", prefix, number)
	}
	return rules
}

// Short names for the types that nearly every case mentions.
type (
	snapshot = consensus.Snapshot
	body     = types.BlockBody
	ids      = []uint64
)

// network adds to a builder the suite that its cases go into.
type network struct {
	*builder.Builder
	*suite
	encodedGenesis vectors.Bytes
}

func (s *suite) newLayout() builder.Layout {
	layout := builder.NewSmallLayout()
	layout.ProtocolVersion, layout.SegmentIntervalMs = s.version, 250
	return layout
}

// newNetwork returns a network with builder.NewSmallLayout after edits: groups 0 to 5 have stake 10 each and
// belong to members 0, 1, 2, 0, 1, 2. K is 4 and an epoch has 8 slots. From version 3, a slot has up to 4 segments.
func (s *suite) newNetwork(edits ...func(*builder.Layout)) network {
	layout := s.newLayout()
	for _, edit := range edits {
		edit(&layout)
	}
	return s.wrapBuilder(builder.New(1, layout))
}

// newEditedNetwork is newNetwork with an edit of the genesis after its keys are derived.
func (s *suite) newEditedNetwork(edit func(*types.Genesis)) network {
	keys := builder.NewKeyring(1)
	genesis := keys.NewGenesis(s.newLayout())
	edit(genesis)
	return s.wrapBuilder(builder.NewForGenesis(keys, genesis))
}

func (s *suite) wrapBuilder(b *builder.Builder) network {
	return network{b, s, vectors.Encode(b.Genesis)}
}

// extendThrough adds an empty block at each slot, each with a full commit certificate for its parent.
func (n network) extendThrough(tip snapshot, slots ...uint64) snapshot {
	for _, slot := range slots {
		tip = n.ExtendCertified(tip, slot, body{})
	}
	return tip
}

// extendTo is extendThrough for every slot after tip, up to lastSlot.
func (n network) extendTo(tip snapshot, lastSlot uint64) snapshot {
	for tip.Block.Header.Position.GetSlot() < lastSlot {
		tip = n.extendThrough(tip, tip.Block.Header.Position.GetSlot()+1)
	}
	return tip
}

// getAncestor returns the latest ancestor of tip at or before slot.
func (n network) getAncestor(tip snapshot, slot uint64) snapshot {
	for tip.Block.Header.Position.GetSlot() > slot {
		tip = must(n.GetSnapshot(tip.Block.Header.ParentRoot))
	}
	return tip
}

func (n network) encodeAncestry(tip snapshot) []vectors.Bytes {
	blocks := []vectors.Bytes{}
	for _, block := range n.GetAncestry(tip) {
		blocks = append(blocks, vectors.Encode(block))
	}
	return blocks
}

// withCertificate returns a body that has only certificate.
func withCertificate(certificate types.Certificate) body {
	return body{Certificates: []types.Certificate{certificate}}
}

// withPayment returns a body that has only a transfer of amount from account 0 to account 1.
func (n network) withPayment(parent snapshot, amount uint64) body {
	return body{Transfers: n.ChainTransfers(parent.State, builder.NewTransfer(0, 1, amount))}
}

// withOperations returns a body that has only operations.
func withOperations(operations ...types.SignedOperation) body { return body{Operations: operations} }

// withConvictions returns a body that has only vote evidence against each of groupIDs.
func (n network) withConvictions(parent snapshot, groupIDs ...uint64) (result body) {
	for _, groupID := range groupIDs {
		result.VoteEvidence = append(result.VoteEvidence, n.BuildVoteEvidence(parent.State, groupID, 1))
	}
	return result
}

// applyOperation extends parent by one slot with a certified block that has one operation.
func (n network) applyOperation(parent snapshot, member uint64, payload types.Payload) snapshot {
	return n.ExtendCertified(parent, parent.Block.Header.Position.GetSlot()+1, withOperations(n.BuildOperation(parent.State, member, payload)))
}

// replaceGroup makes a set pending in which a new group of member 1 with stake 10 replaces groupID.
func (n network) replaceGroup(parent snapshot, groupID uint64) snapshot {
	return n.applyOperation(parent, 0, types.ChangeSet{SetNumber: parent.State.Core.Sets.SetNumber,
		Removed: ids{groupID}, Added: []types.NewGroup{n.Keys.NewGroup(1, 4, 6)}})
}

// encodeTruncated returns the encoding of value without its last size bytes.
func encodeTruncated(value any, size int) vectors.Bytes {
	data := vectors.Encode(value)
	return slices.Clip(data[:len(data)-size])
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
