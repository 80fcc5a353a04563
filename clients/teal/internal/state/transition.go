package state

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Options selects what ApplyBlock may skip.
type Options struct {
	// SkipSignatures is for a block whose signatures this node verified on the same parent, or that is final.
	SkipSignatures bool
	// SkipTransferSignatures is for a block whose SignatureCheck on the same parent has succeeded.
	SkipTransferSignatures bool
	// ComputeRoot is used by step 7. Nil omits that step, to replay a block that this node imported.
	ComputeRoot RootFunc
	// IsTransferVerified reports that a transfer's signature is known to verify under key.
	IsTransferVerified func(transfer *types.TransferRecord, key *types.EdKey) bool
	// SignatureCache, if not nil, is consulted and then given the block's valid transfers.
	SignatureCache *SignatureCache
	// SkipFingerprints limits SignatureCache to previewed parts, for a block that is unlikely to have a competitor.
	SkipFingerprints bool
	// InspectFailure receives the state at the point of failure, before it is reverted.
	InspectFailure func(*State)
}

// transition is one block in the course of being applied or built.
type transition struct {
	*State
	verifier                    *committee.Verifier
	options                     Options
	undo                        Undo
	signers                     []uint64
	isTrial                     bool // The signer condition of GOV-SET-7 is waived.
	transferCount, transferRoom int
	// recordedCounts has, by member, the number of its evictions in undo.
	recordedCounts [types.MaxMembers]uint16
	isFirstInSlot  bool
	parentRoot     types.Root
	version        types.Version
	// appliesPolicy adds the restrictions of FC-POLICY-1, for what this node pools or proposes.
	appliesPolicy bool
}

func (t *transition) refusesWeakKeys() bool { return t.appliesPolicy || t.version.RefusesWeakKeys() }

// CheckHeader validates header against its parent and the schedule and returns the proposer's key (STF-HEADER-1 to STF-HEADER-3).
func CheckHeader(network *types.Network, parent *types.BlockHeader, schedule *committee.Schedule, header *types.BlockHeader) (*types.BLSKey, error) {
	if parentRoot := parent.ComputeRoot(); header.ParentRoot != parentRoot {
		return nil, types.Reject("STF-HEADER-1", types.CodeWrongParent, "parent_root=%#x, expected %#x", header.ParentRoot, parentRoot)
	}
	if !schedule.IsNextPosition(header.Position) {
		return nil, types.Reject("STF-HEADER-2", types.CodeWrongSlot, "position=%d of version=%d cannot follow position=%d with segment_limit=%d",
			header.Position, schedule.Upgrade.GetVersion(header.GetSlot()), parent.Position, schedule.SegmentLimit)
	}
	if version := schedule.Upgrade.GetVersion(header.GetSlot()); version > types.LatestVersion {
		return nil, types.Reject("STF-VERSION-2", types.CodeUnsupportedVersion, "slot=%d has version=%d, and this program implements up to %d",
			header.GetSlot(), version, types.LatestVersion)
	}
	proposer, key := schedule.GetChildProposer(network.GenesisRoot, parent, header.Position)
	if header.Proposer != proposer {
		return nil, types.Reject("STF-HEADER-3", types.CodeWrongProposer, "proposer=%d, expected %d", header.Proposer, proposer)
	}
	return key, nil
}

// CheckBodyRoot checks that a block's header commits to its body (STF-HEADER-5).
func CheckBodyRoot(block *types.SignedBlock) error {
	if root := block.Body.GetRoot(); block.Header.BodyRoot != root {
		return types.Reject("STF-HEADER-5", types.CodeWrongBodyRoot, "body_root=%#x, expected %#x", block.Header.BodyRoot, root)
	}
	return nil
}

// CheckSigned implements step 1 of the transition: a block that passes is correctly signed.
func CheckSigned(verifier *committee.Verifier, parent *types.BlockHeader, schedule *committee.Schedule, block *types.SignedBlock) error {
	key, err := CheckHeader(verifier.Network, parent, schedule, &block.Header)
	if err != nil {
		return err
	}
	if !verifier.VerifyHeader(key, new(block.GetSignedHeader())) {
		return types.Reject("STF-HEADER-4", types.CodeBadBlockSignature, "the signature does not verify under the key of proposer=%d", block.Header.Proposer)
	}
	return CheckBody(block)
}

// CheckBody checks a block whose position has passed CheckHeader against its body (STF-HEADER-5, STF-HEADER-6).
func CheckBody(block *types.SignedBlock) error {
	if err := CheckBodyRoot(block); err != nil {
		return err
	}
	if count := len(block.Body.Certificates); count > 1 && !block.Header.Position.IsSegment() {
		return types.Reject("STF-HEADER-6", types.CodeTooManyCertificates, "certificates=%d, expected at most 1 before version 3", count)
	}
	return nil
}

// ApplyBlock implements the transition after the checks of CheckSigned. On error the state is
// unchanged.
func (s *State) ApplyBlock(verifier *committee.Verifier, block *types.SignedBlock, options Options) (*Undo, error) {
	t := s.beginTransition(verifier, &block.Header, options)
	err := t.applyBody(&block.Body)
	if err == nil && options.ComputeRoot != nil {
		s.reuseHashes(&block.Header)
		err = s.checkCommitments(&block.Header, options.ComputeRoot)
	}
	if err != nil {
		if options.InspectFailure != nil {
			options.InspectFailure(s)
		}
		s.revertPrefix(&t.undo, &block.Body, t.transferCount)
		return nil, err
	}
	if !t.undo.HasRegistry {
		copyRegistry(&t.undo.Core, &types.StateCore{})
	}
	return &t.undo, nil
}

// beginTransition advances the state to the header's position (STF-SLOT-1).
func (s *State) beginTransition(verifier *committee.Verifier, header *types.BlockHeader, options Options) *transition {
	core, slot, parentSlot := &s.Core, header.GetSlot(), s.Core.Position.GetSlot()
	t := &transition{
		State: s, verifier: verifier, options: options, parentRoot: header.ParentRoot, version: core.GetUpgrade().GetVersion(slot),
		isFirstInSlot: slot > parentSlot, transferRoom: core.GetTransferRoom(&verifier.Config, slot),
		undo: Undo{Core: s.Core, ValidatorCount: s.validators.count, AccountCount: s.accounts.count},
	}
	core.Ledgers = slices.Clone(core.Ledgers)
	if t.version.HasLedgers() && !bool(core.HasLedgers) {
		s.adoptLedgers(verifier.SlotDurationMs)
	}
	if core.Height == 0 {
		core.Justified.Root = header.ParentRoot
	}
	for passedSlot := max(parentSlot, slot-min(slot, types.RecentRootCount)); passedSlot < slot; passedSlot++ {
		core.RecentRoots[passedSlot%types.RecentRootCount] = header.ParentRoot
	}
	core.Position, core.Participation = header.Position, slices.Clone(core.Participation)
	core.Height++
	if t.isFirstInSlot {
		core.SlotSegmentCount, core.SlotTransferCount = 0, 0
	}
	if t.version.HasSegments() {
		core.SlotSegmentCount++
	}
	return t
}

// beginTrial is beginTransition for the initial block of slot. The caller must revert it.
func (s *State) beginTrial(verifier *committee.Verifier, parentRoot types.Root, slot uint64) *transition {
	return s.beginTransition(verifier, &types.BlockHeader{Position: s.Core.GetUpgrade().GetInitialPosition(slot), ParentRoot: parentRoot}, Options{})
}

// editRegistry must precede every change to members, groups, revocations, blocked accounts or sets.
func (t *transition) editRegistry() *types.StateCore {
	core := &t.Core
	if !t.undo.HasRegistry {
		core.Members, core.Groups, core.Revocations = slices.Clone(core.Members), slices.Clone(core.Groups), slices.Clone(core.Revocations)
	}
	t.undo.HasRegistry, t.registryRoots = true, nil
	return core
}

func (t *transition) replaceSets(sets types.Sets, pendingPosition types.Position) {
	core := t.editRegistry()
	core.Sets, core.PendingPosition, t.committee = sets, pendingPosition, nil
}

func (t *transition) setPending(pending []types.SetEntry) {
	t.replaceSets(types.Sets{SetNumber: t.Core.Sets.SetNumber, Active: t.Core.Sets.Active, Pending: pending}, t.Core.Position)
}

func applyEach[T any](items []T, apply func(*T) error) error {
	for index := range items {
		if err := apply(&items[index]); err != nil {
			return err
		}
	}
	return nil
}

func (t *transition) applyBody(body *types.BlockBody) error {
	if err := t.applyCertificates(body); err != nil {
		return err
	}
	if err := applyEach(body.BlockEvidence, t.applyBlockEvidence); err != nil {
		return err
	}
	if err := applyEach(body.VoteEvidence, t.applyVoteEvidence); err != nil {
		return err
	}
	if err := t.applyTransfers(body); err != nil {
		return err
	}
	if err := applyEach(body.Operations, t.applyOperation); err != nil {
		return err
	}
	t.removeConvicted()
	return nil
}

// removeConvicted takes convicted groups out of the validator set (STF-REMOVE-1).
func (t *transition) removeConvicted() {
	sets := &t.Core.Sets
	isConvicted := func(entry types.SetEntry) bool { return t.Core.Groups[entry.GroupID].IsConvicted }
	if len(sets.Pending) > 0 || !slices.ContainsFunc(sets.Active, isConvicted) {
		return
	}
	if remaining := slices.DeleteFunc(slices.Clone(sets.Active), isConvicted); len(remaining) > 0 && committee.HoldsTwoThirds(t.signers, remaining) {
		t.setPending(remaining)
	}
}

// checkCommitments compares the header's commitments with the post-state (step 7).
func (s *State) checkCommitments(header *types.BlockHeader, computeRoot RootFunc) error {
	expected := *header
	s.fillSummary(&expected)
	if expected != *header {
		return types.Reject("STF-POST-1", types.CodeWrongHeaderSummary,
			"(height, justified_slot, sets_root, recent_roots_root)=(%d, %d, %#x, %#x), expected (%d, %d, %#x, %#x)",
			header.Height, header.JustifiedPosition, header.SetsRoot, header.RecentRootsRoot,
			expected.Height, expected.JustifiedPosition, expected.SetsRoot, expected.RecentRootsRoot)
	}
	if root := computeRoot(s); header.StateRoot != root {
		return types.Reject("STF-POST-2", types.CodeWrongStateRoot, "state_root=%#x, expected %#x", header.StateRoot, root)
	}
	s.noteHashed(header)
	return nil
}
