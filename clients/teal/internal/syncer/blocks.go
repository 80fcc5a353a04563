package syncer

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxFailedDescendants = 64
	// maxFetchRestarts bounds how often a peer may leave the chain that it was sending.
	maxFetchRestarts = 4
	// A block is surplus if the tree has this many others at its position (SYNC-FETCH-6).
	maxBlocksPerPosition = 2
)

// chainFetch is the download of one chain.
type chainFetch struct {
	*fetch
	// startSlot is the clock slot of the first request.
	startSlot int64
	// The fetch ends with a block at or after end.
	start, end, maxReceived types.Position
	locator                 []types.Root
	last                    *types.BlockHeader

	responseSize, restartCount, descendantCount int
	hasSurplus, isFinished                      bool
	hasFailedBlock                              atomic.Bool
	// knownImportCount is Syncer.importCount as of the request or the previous block.
	knownImportCount int64
	batch            blockBatch
}

// fetchBlocks fetches the peer's head (SYNC-FETCH-2), and then the block of its certificate (SYNC-FETCH-4).
func (f *fetch) fetchBlocks() error {
	end := inspectChain(f.Syncer, func(tree *chain.Chain) types.Position {
		head := types.GetEarlier(f.status.Head.Position, types.GetLastPosition(uint64(max(tree.Verifier.GetSlotAt(f.node.GetTimeMs()), 0))+1))
		if waiting := tree.GetWaitingRecord(); waiting != nil {
			return types.GetLater(head, waiting.GetSource().Position)
		}
		return head
	})
	isTowardFuture := f.claimFutureFetch()
	err := f.fetchChain(wire.RequestBlocksAfter, end, func() bool { return isTowardFuture || f.getNeed(f.status).Blocks })
	if err != nil || !f.hasHigherCertificate(f.status) {
		return err
	}
	certificate := f.status.Certificate
	if err := f.node.AddPeerCertificate(certificate); err != nil {
		return err
	}
	lacksBlock := func(tree *chain.Chain) bool {
		return !tree.IsProcessed(certificate.Data.BlockRoot) && certificate.Data.Position.IsAfter(tree.GetFinalized().Header.Position)
	}
	if err := f.fetchChain(wire.RequestCertifiedBlocksAfter, certificate.Data.Position, func() bool { return inspectChain(f.Syncer, lacksBlock) }); err != nil {
		return err
	}
	return f.node.AddPeerCertificate(certificate)
}

// claimFutureFetch reports, once a slot for each peer, whether its head is in the future and has ancestors that the
// node may lack. A node whose clock is slow thus follows the chain as far as its clock allows (SYNC-FETCH-2).
func (f *fetch) claimFutureFetch() bool {
	fetchedAt, _ := f.futureFetchTimes.Get(f.status.Key)
	isDue := f.getNeed(f.status).HasFutureHead && f.status.Head.ParentRoot != f.node.GetView().GetHead().Root &&
		f.status.IsCurrent(&f.verifier.Config, f.node.GetTimeMs()) && f.measureSince(fetchedAt) >= f.slotDuration
	if isDue {
		f.futureFetchTimes.Add(f.status.Key, f.clock.Now())
	}
	return isDue
}

func (f *fetch) fetchChain(kind uint8, end types.Position, isNeeded func() bool) (err error) {
	current := &chainFetch{fetch: f, start: f.node.GetView().GetHead().Header.Position, end: end}
	current.startSlot = f.verifier.GetSlotAt(f.node.GetTimeMs())
	for err == nil && !current.isFinished && isNeeded() {
		current.locator, current.responseSize = f.buildLocator(), 0
		if current.last != nil {
			current.locator = slices.Compact(slices.Insert(current.locator, 0, current.last.ComputeRoot()))
		}
		previousMax := current.maxReceived
		err = current.requestBlocks(kind, isNeeded)
		current.isFinished = current.isFinished || current.maxReceived == previousMax || !current.maxReceived.IsBefore(end)
	}
	if err != nil && current.last != nil {
		f.resumeRoots.Add(f.status.Key, current.last.ComputeRoot())
	}
	if current.hasSurplus {
		f.reputation.noteSurplus(f.status)
	}
	return err
}

// buildLocator starts with the last block that any fetch imported, if that is on a side branch, and with the last
// block of this peer's previous fetch, if that ended early. A fetch that replaces a slow one then continues it.
func (f *fetch) buildLocator() []types.Root {
	return inspectChain(f.Syncer, func(tree *chain.Chain) []types.Root {
		view := tree.GetView()
		locator := view.BuildLocator(f.status.EarliestSlot, tree.GetEntry(*cmp.Or(f.anchorRoot.Load(), new(types.Root))))
		root := f.lastImportedRoot.Load()
		if root != nil && tree.GetEntry(*root) != nil && !slices.ContainsFunc(view.Entries, func(entry *chain.Entry) bool { return entry.Root == *root }) {
			locator = slices.Insert(locator, 0, *root)
		}
		if resumeRoot, _ := f.resumeRoots.Get(f.status.Key); tree.GetEntry(resumeRoot) != nil {
			locator = slices.Insert(locator, 0, resumeRoot)
		}
		f.resumeRoots.Add(f.status.Key, types.Root{})
		return slices.Compact(locator)
	})
}

// requestBlocks sends one request. A ready node cancels it once the blocks have arrived in another way.
func (f *chainFetch) requestBlocks(kind uint8, isNeeded func() bool) error {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	f.fetches.Go(func() {
		for ctx.Err() == nil {
			f.waitForTimeout(ctx, f.getSlowTimeout(), nil)
			if ctx.Err() == nil && f.isReady() && !isNeeded() && !f.hasFailedBlock.Load() {
				cancel()
			}
		}
	})
	f.knownImportCount = f.importCount.Load()
	err := f.sendBlocksRequest(ctx, kind, &wire.BlocksAfterRequest{Count: wire.MaxRequestBlocks, Locator: f.locator}, f.receiveBlock)
	if batchErr := f.importBatch(); batchErr != nil {
		return batchErr
	}
	if ctx.Err() != nil && !types.IsRejection(err) {
		return f.ctx.Err()
	}
	return err
}

func (f *chainFetch) checkSequence(header *types.BlockHeader) error {
	f.responseSize++
	isChild := f.last != nil && header.ParentRoot == f.last.ComputeRoot()
	if f.responseSize > wire.MaxRequestBlocks || !isChild && (f.responseSize > 1 || !slices.Contains(f.locator, header.ParentRoot)) {
		return types.Reject("REQ-BLOCKS-1", types.CodeWrongParent,
			"block %d of the response has parent_root=%#x, expected the preceding block or a locator root, and at most %d blocks",
			f.responseSize, header.ParentRoot, wire.MaxRequestBlocks)
	}
	if !isChild {
		f.restartCount++
	}
	f.last, f.maxReceived = header, types.GetLater(f.maxReceived, header.Position)
	return nil
}

func (f *chainFetch) receiveBlock(payload []byte) error {
	block, err := types.Decode[types.SignedBlock](payload)
	if err != nil {
		return err
	}
	if err := f.checkSequence(&block.Header); err != nil {
		return err
	}
	// A peer whose announced head does not exist cannot prolong the fetch by relaying new blocks. But a syncing node
	// needs the blocks that were made while its request was in transit, or it stays a round trip behind.
	mayHaveNewer := !f.isReady() && int64(block.Header.GetSlot()) < f.startSlot+maxTransitSlots
	isLast := !block.Header.Position.IsBefore(f.end) && !mayHaveNewer || f.restartCount > maxFetchRestarts
	isBatchDue := f.addToBatch(block)
	f.isFrameRedundant = true // Until its import shows otherwise.
	if isLast || isBatchDue {
		if err := f.importBatch(); err != nil {
			return err
		}
	}
	f.isFinished = f.isFinished || isLast
	if f.isFinished {
		return wire.ErrStopReading
	}
	return nil
}

func (f *chainFetch) importBlock(block *types.SignedBlock) error {
	root := block.Header.ComputeRoot()
	hasFailed := func(tree *chain.Chain) bool { return tree.GetFailure(root) != nil }
	if inspectChain(f.Syncer, hasFailed) {
		f.isFrameRedundant = true
		f.noteFailedBlock()
		return nil
	}
	isSurplus := inspectChain(f.Syncer, func(tree *chain.Chain) bool {
		return tree.GetEntry(root) == nil && len(tree.ListCompetitors(&block.Header))+tree.CountFailures(block.Header.Position) >= maxBlocksPerPosition &&
			!f.hasCertifiedTarget(tree)
	})
	if isSurplus && f.reputation.hasSentSurplus(f.status) {
		f.isFinished = true
		return nil
	}
	f.hasSurplus = f.hasSurplus || isSurplus
	err := f.node.ImportFetched(block)
	f.isFrameRedundant = types.GetCode(err) == types.CodeDuplicate || types.GetCode(err) == types.CodeFinalizedSlot
	switch code := types.GetCode(err); {
	case err == nil:
		f.importCount.Add(1)
		f.lastImportedRoot.Store(&root)
		if !f.hasImported {
			f.hasImported = true
			f.deliveringCount.Add(1)
		}
		startSlot := f.start.GetSlot()
		f.setProgress("blocks", max(block.Header.GetSlot(), startSlot)-startSlot, max(f.end.GetSlot(), startSlot)-startSlot)
	case inspectChain(f.Syncer, hasFailed):
		f.descendantCount++
		f.noteFailedBlock()
	case code == types.CodeUnsupportedVersion:
		f.reputation.pausePeer(f.status)
		return err
	case code == types.CodeFinalizedSlot && f.node.GetView().GetFinalized().Header.Position.IsAfter(f.start):
	// Gossip and the grid have overtaken this fetch.
	case code != types.CodeDuplicate:
		return err
	case f.isSlow.Load() && f.importCount.Load() > f.knownImportCount:
		f.isFinished = true // Another fetch has overtaken this one.
	}
	return nil
}

// noteFailedBlock bounds the search for a certificate among a failed block's descendants (SYNC-FETCH-5).
func (f *chainFetch) noteFailedBlock() {
	f.hasFailedBlock.Store(true)
	state, _ := f.node.GetSyncState()
	f.isFinished = state == StateDiverged || f.descendantCount > maxFailedDescendants
	f.reputation.pausePeer(f.status)
}

// hasCertifiedTarget reports whether a verified certificate or proof names the block that the peer announces.
func (f *chainFetch) hasCertifiedTarget(tree *chain.Chain) bool {
	if waiting := tree.GetWaitingRecord(); waiting != nil && !f.status.FinalizedHorizon.IsBefore(waiting.GetHorizon(&f.verifier.Config)) {
		return true
	}
	return slices.ContainsFunc(tree.ListMissingCertified(), func(data types.VoteData) bool {
		return data.BlockRoot == f.status.Head.ComputeRoot() || data.BlockRoot == f.status.Head.ParentRoot ||
			f.status.Certificate != nil && data == f.status.Certificate.Data
	})
}

// maxTransitSlots is how many slots past its start a fetch may read beyond the announced head.
const maxTransitSlots = 2
