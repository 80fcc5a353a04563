package syncer

import (
	"cmp"
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxDescendantsPerFetch is how far a fetch reads past a failed block, looking for its certificate (SYNC-FETCH-5).
	maxDescendantsPerFetch = 64
	// maxBlocksPerPosition is enough for evidence; further blocks at a position are surplus (SYNC-FETCH-6).
	maxBlocksPerPosition = 2
)

// fetchBlocks makes one request of SYNC-FETCH-2 or SYNC-FETCH-4, and reports whether another may be useful.
func (s *server) fetchBlocks(kind byte, result *Result) bool {
	request := &wire.BlocksAfterRequest{Count: wire.MaxBlocksPerRequest, Locator: s.chain.BuildLocator(s.task.status.EarliestSlot, s.knownAnchor.Load())}
	if s.denseLocator != nil {
		request.Locator, s.denseLocator = s.denseLocator, nil
	} else if result.lastRoot != (types.Root{}) {
		request.Locator = slices.Insert(request.Locator, 0, result.lastRoot)
	}
	parents, previousPosition := request.Locator, result.lastPosition
	batch := importBatch{server: s, result: result}
	err := s.requestBlocks(kind, request, wire.MaxBlocksPerRequest, func(block *types.Block) error {
		if !slices.Contains(parents, block.Header.ParentRoot) {
			return newUnexpectedError("block %s has parent_root=%s, expected a locator root or the previous block", block.Root, block.Header.ParentRoot)
		}
		parents = []types.Root{block.Root}
		return batch.addBlock(block)
	})
	if batchErr := batch.importBlocks(); batchErr != nil {
		s.penalizePeer(batchErr)
		err = batchErr
	}
	result.isUnavailable = errors.Is(err, wire.ErrUnavailable) && kind == wire.RequestBlocksAfter
	return s.denseLocator != nil || err == nil && result.lastPosition.IsAfter(previousPosition)
}

// narrowForkSearch stops a response that repeats the head's chain far below the head. The locator's
// doubling distances leave up to a branch's length of known blocks before the fork, and each dense
// locator divides that span by its own length.
func (s *server) narrowForkSearch(block *types.Block) error {
	const minSpanSlots = 8
	slot, headSlot := block.Header.GetSlot(), s.chain.GetView().Head.Header.GetSlot()
	if !s.wasLastBlockKnown || headSlot <= slot || !s.chain.Store.IsCanonical(block.Root, block.Header.Position) {
		return nil
	}
	spanSlots := cmp.Or(s.forkSpanSlots, headSlot-slot)
	if spanSlots < minSpanSlots {
		return nil
	}
	s.denseLocator, s.forkSpanSlots = s.chain.BuildDenseLocator(slot, spanSlots)
	return errStop
}

// fetchCertifiedChain fetches the block of the peer's unincluded certificate, which its head may not descend from.
func (s *server) fetchCertifiedChain(result *Result) {
	certificate := s.task.certificate
	if certificate == nil {
		return
	}
	result.lastRoot, result.lastPosition, s.denseLocator = types.Root{}, types.Position{}, nil
	for hasProgress := !result.isUnavailable; hasProgress && needsCertifiedBlock(s.chain, certificate); {
		hasProgress = s.fetchBlocks(wire.RequestCertifiedBlocksAfter, result)
	}
	_ = s.rejectData(addUnincludedCertificate(s.chain, certificate)) // rejectData has logged the cause.
}

func (s *server) importFetched(prepared chain.PreparedBlock, result *Result) error {
	block := prepared.Block
	s.wasLastBlockKnown = false
	if !s.chain.Failures.IsFailedOrDescendant(block.Root) {
		isSurplus := s.isSurplus(block)
		if isSurplus && s.task.isSurplusLimited {
			return errStop
		}
		result.hasSurplusBlock = result.hasSurplusBlock || isSurplus
		err := s.chain.ImportPrepared(prepared)
		if err == nil {
			result.hasImported = true
			s.task.hasImported.Store(true)
			s.task.lastImportedSlot.Store(block.Header.GetSlot())
			s.chain.States.KeepFetched(block.Root)
			return nil
		}
		if !s.chain.Failures.IsFailedOrDescendant(block.Root) {
			return s.classifyImportError(block, result, err)
		}
	}
	result.hasFailedBlock = true
	result.descendantCount++
	if result.descendantCount > maxDescendantsPerFetch || s.chain.Failures.IsDiverged() {
		return errStop
	}
	return nil
}

// classifyImportError returns nil if the response is still useful, and a rejection if the server is at fault.
func (s *server) classifyImportError(block *types.Block, result *Result, err error) error {
	switch code := rule.GetCode(err); {
	case code == rule.CodeDuplicate || code == rule.CodeFinalizedSlot && s.chain.Store.IsCanonical(block.Root, block.Header.Position):
		s.wasLastBlockKnown = true
		if s.machine.isOtherTaskDelivering(s.task) {
			result.isRedundant = true
			return errStop
		}
		return nil
	case code == rule.CodeUnsupportedVersion:
		result.hasUnsupportedBlock = true
		return errStop
	case code == rule.CodeFinalizedSlot || code == rule.CodeFutureSlot || code == rule.CodeUnknownParent:
		return errStop
	}
	return rule.Reject(err)
}

// isSurplus limits the work that an equivocating proposer causes. A chain that a quorum has voted for is always fetched.
func (s *server) isSurplus(block *types.Block) bool {
	c, position := s.chain, block.Header.Position
	if len(c.Store.ListEntriesAt(position))+c.Failures.CountFailedAt(position) < maxBlocksPerPosition || c.Store.GetEntry(block.Root) != nil {
		return false
	}
	if horizon, isWaiting := getWaitingHorizon(c); isWaiting && s.task.status.FinalizedHorizon.IsAtOrAfter(horizon) {
		return false
	}
	targets := []types.Root{block.Root, s.task.headRoot, s.task.status.Head.ParentRoot}

	return len(c.Certificates.ListFunc(func(data *types.VoteData) bool {
		return data.Position.IsAtOrAfter(position) && slices.Contains(targets, data.BlockRoot) && c.IsMissing(data.BlockRoot)
	})) == 0 && !s.hasVerifiedUnincludedCertificate()
}

// hasVerifiedUnincludedCertificate also covers a certificate that is too old for the cache.
func (s *server) hasVerifiedUnincludedCertificate() bool {
	certificate := s.task.certificate
	if !needsCertifiedBlock(s.chain, certificate) {
		return false
	}
	committee := s.chain.States.FindVotingCommittee(&certificate.Data)
	return committee != nil && s.chain.Rules.VerifyCertificate(committee, certificate) == nil
}
