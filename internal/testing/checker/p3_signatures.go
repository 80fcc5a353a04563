package checker

import (
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

func (a *audit) indexSignatures(genesis types.BlockHeader) {
	a.signedHeaders = map[types.Root]types.BlockHeader{a.chain.GenesisRoot: genesis}
	a.votes = map[types.Vote][]*recording.Signature{}
	for index := range a.Signatures {
		if signature := &a.Signatures[index]; signature.Header != nil {
			a.signedHeaders[signature.Header.Root()] = *signature.Header
		} else {
			a.votes[*signature.Vote] = append(a.votes[*signature.Vote], signature)
		}
	}
}

// checkLogged tests that the signature logs have every signature in a finalized block.
func (a *audit) checkLogged(sets types.Sets, block *types.SignedBlock) {
	if _, ok := a.signedHeaders[block.Root()]; !ok {
		a.addViolation(Recording, "the signature of finalized block slot=%d by group=%d is in no signature log",
			block.Header.Position.GetSlot(), block.Header.Proposer)
	}
	committee := consensus.GetCommittee(sets)
	for _, certificate := range block.Body.Certificates {
		for index, aggregate := range []types.Aggregate{certificate.Commit, certificate.Plain} {
			missing := consensus.GetSigners(committee, aggregate)
			for _, signature := range a.votes[types.Vote{Data: certificate.Data, Commit: index == 0}] {
				delete(missing, signature.GroupID)
			}
			if len(missing) > 0 {
				a.addViolation(Recording, "the certified votes for slot=%d by groups=%v are in no signature log",
					certificate.Data.Position.GetSlot(), slices.Sorted(maps.Keys(missing)))
			}
		}
	}
}

// checkSignatures checks P3 for every group, apart from the slots in which a fault made it equivocate or run two signers.
func (a *audit) checkSignatures() {
	a.verifyLoggedSignatures()
	byGroup := map[uint64][]*recording.Signature{}
	for index := range a.Signatures {
		signature := &a.Signatures[index]
		byGroup[signature.GroupID] = append(byGroup[signature.GroupID], signature)
	}
	nodes := a.getGroupNodes()
	for _, groupID := range slices.Sorted(maps.Keys(byGroup)) {
		node, ok := nodes[groupID]
		if !ok {
			a.addViolation(Recording, "group=%d has signatures but is not in the manifest", groupID)
			continue
		}
		a.checkGroupLog(node, byGroup[groupID])
	}
	for groupID, group := range a.lastState.Core.Groups {
		if node, ok := nodes[uint64(groupID)]; ok && group.IsConvicted &&
			!a.hasFault(node, recording.ProcessSigner, 0, never, recording.Equivocate, recording.DuplicateSigner) {
			a.addViolation(P3, "group=%d is convicted, but no fault made it equivocate", groupID)
		}
	}
}

// checkGroupLog tests the signatures of one group that no fault excuses. logged is in the order of signing.
func (a *audit) checkGroupLog(node int, logged []*recording.Signature) {
	signatures := slices.DeleteFunc(slices.Clone(logged), func(signature *recording.Signature) bool {
		signed := a.getSigningTime(node, signature)
		isForgeryAgreed := a.isForForgedBlock(node, signature) && a.hasRequiredLyingClients(node, a.getReportInterval(node, signature))
		return isForgeryAgreed || a.hasFault(node, recording.ProcessSigner, signed.fromMs-a.slotMs, signed.toMs, recording.Equivocate, recording.DuplicateSigner)
	})
	slices.SortStableFunc(signatures, func(x, y *recording.Signature) int { return x.GetPosition().Compare(y.GetPosition()) })
	a.checkGroup(node, signatures)
	a.checkFinalizeVotes(node, logged, signatures)
}

// isForForgedBlock reports whether a vote names a block that nobody signed, while one of the signer's nodes was lying to it.
func (a *audit) isForForgedBlock(node int, signature *recording.Signature) bool {
	if signature.Vote == nil {
		return false
	}
	_, isSigned := a.signedHeaders[signature.Vote.Data.BlockRoot]
	return !isSigned && a.countLyingClients(node, a.getReportInterval(node, signature)) > 0
}

// getReportInterval returns the time from the slot before a signature's until its signing.
func (a *audit) getReportInterval(node int, signature *recording.Signature) interval {
	return interval{a.config.SlotStartMs(signature.GetSlot()) - a.slotMs, a.getSigningTime(node, signature).toMs}
}

// countLyingClients returns the number of different clients among the nodes that lied to a signer during period.
func (a *audit) countLyingClients(signerNode int, period interval) int {
	return a.countSignerClients(signerNode, func(node int) bool {
		return a.hasFault(node, recording.ProcessNode, period.fromMs, period.toMs, recording.LieToSigners)
	})
}

// hasRequiredLyingClients reports whether as many clients lied to a signer as must agree (SIGNER-AGREE-1).
// Its member is then faulty, so a signature that they caused breaks no promise.
func (a *audit) hasRequiredLyingClients(signerNode int, period interval) bool {
	return a.countLyingClients(signerNode, period) >= max(a.getRequiredClientCount(signerNode), 1)
}

// checkpointVote is a vote with its block's checkpoint at the boundary of its slot.
type checkpointVote struct {
	*recording.Signature
	boundary       types.Position
	checkpointRoot types.Root
}

// checkGroup tests the signatures of one group, in the order of their positions.
func (a *audit) checkGroup(node int, signatures []*recording.Signature) {
	var lastBlock *recording.Signature
	var votes []checkpointVote
	for _, signature := range signatures {
		a.countObservation(P3)
		if signature.Header != nil {
			if lastBlock != nil && isConflictingBlock(*lastBlock.Header, *signature.Header) {
				a.addViolation(P3, "group=%d signed two blocks for slot=%d: root=%s, and root=%s which does not continue it",
					signature.GroupID, signature.GetSlot(), lastBlock.Header.Root(), signature.Header.Root())
			}
			lastBlock = signature
			continue
		}
		if a.isForForgedBlock(node, signature) {
			a.addViolation(P3, "group=%d voted in slot=%d for the forged block_root=%s, although fewer than required_clients=%d lied (SIGNER-AGREE-1)",
				signature.GroupID, signature.GetSlot(), signature.Vote.Data.BlockRoot, a.getRequiredClientCount(node))
		}
		if signature.IsFinalizeVote() {
			continue
		}
		if len(votes) > 0 {
			a.checkConsecutiveVotes(node, votes[len(votes)-1].Signature, signature)
		}
		a.checkCommit(votes, signature)
		boundary := signature.GetPosition().GetBoundary(a.config)
		votes = append(votes, checkpointVote{signature, boundary, a.getAncestor(signature.Vote.Data.BlockRoot, boundary)})
	}
}

// isConflictingBlock reports whether later is another block of earlier's slot than its next segment (SIGNER-BLOCK-3).
func isConflictingBlock(earlier, later types.BlockHeader) bool {
	isNextSegment := later.Position.IsAfter(earlier.Position) && later.ParentRoot == earlier.Root()
	return earlier.Position.GetSlot() == later.Position.GetSlot() && earlier != later && !isNextSegment
}

func (a *audit) checkConsecutiveVotes(node int, earlier, later *recording.Signature) {
	fromMs, toMs := a.getSigningTime(node, earlier).fromMs, a.getSigningTime(node, later).toMs
	hasLostRecord := a.hasLostData(node, recording.ProcessSigner, fromMs, toMs)
	a.markExercised(P3, hasLostRecord || a.hasFault(node, recording.ProcessSigner, fromMs, toMs, recording.Kill,
		recording.Pause, recording.CrashAfterRecord, recording.FullDisk, recording.ClockSkew))
	switch {
	case earlier.GetSlot() == later.GetSlot() && *earlier.Vote != *later.Vote && !a.isVoteForChild(earlier, later):
		a.addViolation(P3, "group=%d signed two votes for slot=%d: block_root=%s commit=%t and block_root=%s commit=%t", later.GroupID, later.GetSlot(),
			earlier.Vote.Data.BlockRoot, earlier.Vote.Commit, later.Vote.Data.BlockRoot, later.Vote.Commit)
	case later.Vote.Data.Source.Position.IsBefore(earlier.Vote.Data.Source.Position) && !hasLostRecord:
		a.addViolation(P3, "group=%d voted in slot=%d with source.slot=%d, below its lock_slot=%d (SIGNER-VOTE-1)",
			later.GroupID, later.GetSlot(), later.Vote.Data.Source.Position.GetSlot(), earlier.Vote.Data.Source.Position.GetSlot())
	}
}

// isVoteForChild reports whether later is for the next segment after that of earlier. A group's votes in one slot lie on one chain.
func (a *audit) isVoteForChild(earlier, later *recording.Signature) bool {
	header, isSigned := a.signedHeaders[later.Vote.Data.BlockRoot]
	isChild := isSigned && header.Position.IsAfter(earlier.GetPosition()) && header.ParentRoot == earlier.Vote.Data.BlockRoot
	return isChild && header.Position == later.GetPosition()
}

// checkCommit tests what a commit bit asserts (SIGNER-VOTE-2): each earlier vote at a slot after
// the source was for a block with the same checkpoint at that slot.
func (a *audit) checkCommit(earlierVotes []checkpointVote, signature *recording.Signature) {
	if !signature.Vote.Commit {
		return
	}
	root, boundary := signature.Vote.Data.BlockRoot, getLastPosition(signature.GetSlot())
	for _, earlier := range slices.Backward(earlierVotes) {
		if !earlier.GetPosition().IsAfter(signature.Vote.Data.Source.Position) {
			return
		}
		if earlier.boundary != boundary {
			root, boundary = a.getAncestor(root, earlier.boundary), earlier.boundary
		}
		if root != earlier.checkpointRoot {
			a.addViolation(P3, "group=%d committed in slot=%d with source.slot=%d, although its vote in slot=%d has another checkpoint (SIGNER-VOTE-2)",
				signature.GroupID, signature.GetSlot(), signature.Vote.Data.Source.Position.GetSlot(), earlier.GetSlot())
			return
		}
	}
}

// getAncestor returns the root of a block's latest ancestor at or before position, or of the first one that is in no log.
func (a *audit) getAncestor(root types.Root, position types.Position) types.Root {
	for header, ok := a.signedHeaders[root]; ok && header.Position.IsAfter(position); header, ok = a.signedHeaders[root] {
		root = header.ParentRoot
	}
	return root
}

// verifyLoggedSignatures tests that the logs hold real signatures. The signatures of one vote are verified as their sum.
func (a *audit) verifyLoggedSignatures() {
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	verify := func(object types.Signable, signatures ...*recording.Signature) {
		workers.Go(func() error {
			if !a.verifySum(object, signatures) {
				mutex.Lock()
				defer mutex.Unlock()
				a.addViolation(Recording, "a logged signature of a %T for slot=%d does not verify", object, signatures[0].GetSlot())
			}
			return nil
		})
	}
	for vote, signatures := range a.votes {
		verify(vote, signatures...)
	}
	for index := range a.Signatures {
		if signature := &a.Signatures[index]; signature.Header != nil {
			verify(*signature.Header, signature)
		}
	}
	_ = workers.Wait() // No worker returns an error.
}

func (a *audit) verifySum(object types.Signable, signatures []*recording.Signature) bool {
	var keys []types.BLSKey
	var parts []types.BLSSignature
	for _, signature := range signatures {
		// A group that an unfinalized block registers has no known key, and no weight in any check.
		if groups := a.lastState.Core.Groups; signature.GroupID < uint64(len(groups)) {
			keys, parts = append(keys, groups[signature.GroupID].PublicKey), append(parts, signature.Signature)
		}
	}
	if len(keys) == 0 {
		return true
	}
	sum, err := bls.AggregateSignatures(parts)
	message := types.ComputeSigningRoot(object, a.chain.GenesisRoot)
	return err == nil && bls.VerifyAggregate(keys, message[:], sum)
}
