package syncer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxFailedDescendantReads = 64
	maxLocatorLength         = 64
	// A block is surplus if the tree has maxBlocksPerSlot others at its position (SYNC-FETCH-6).
	maxBlocksPerSlot = 2
	maxResumePoints  = 256
	// maxDeferredBytes of an anchor's blocks may wait for their common import.
	maxDeferredBytes = 1 << 20
)

// chainCursors lets a fetch continue where earlier ones have stopped. It is safe for concurrent use.
type chainCursors struct {
	// lastImported lets a fetch continue a side branch.
	lastImported atomic.Pointer[types.Root]
	// knownAnchor is a verified anchor block that the tree already had (SYNC-JUMP-2).
	knownAnchor atomic.Pointer[types.Root]
	// resumePoints has the end of each peer's last incomplete fetch (SYNC-FETCH-2).
	resumePoints *lru.Cache[types.EdKey, resumePoint]
	// nextUnusableFetchAt is the monotonic time before which no chain with a failed block or an unknown version is read again.
	nextUnusableFetchAt atomic.Int64
}

// resumePoint is the last block of a fetch that ended early.
type resumePoint struct {
	root types.Root
	// seenImport is chainCursors.lastImported at that time. After another fetch's import, the point may be far behind.
	seenImport *types.Root
	expiresAt  time.Duration
}

// chainFetch follows one of a peer's chains.
type chainFetch struct {
	*fetch
	isNeeded func() bool
	cancel   context.CancelFunc
	// parents has the roots that the next block may have as its parent.
	parents      []types.Root
	last         []types.Root
	lastPosition types.Position
	// seenImport is chainCursors.lastImported as of the start, or of this fetch's last import.
	seenImport *types.Root
	// deferred has received blocks of deferredBytes in all, which are not imported yet.
	deferred      []*types.Block
	deferredBytes int
	// frameCount counts the current response's blocks.
	frameCount, failedCount                         int
	canContinue, refusesSurplus, hasCertifiedTarget bool
}

// fetchChains imports the chains of the peer's head and of its unincluded certificate, as far as they are needed.
func (f *fetch) fetchChains() {
	hinted := f.takeHint(f.peer.Key)
	err := f.fetchChain(wire.RequestBlocksAfter, f.isCertifiedHead(), func() bool { return f.needsParent(hinted) || f.needsBlocks(&f.peer) })
	f.lacksHistory = errors.Is(err, wire.ErrUnavailable)
	if f.isFutureFetchDue(&f.peer) {
		f.reputation.markMember(f.peer.Member, markFutureFetch)
		_ = f.fetchChain(wire.RequestBlocksAfter, false, func() bool { return types.CompareRank(&f.peer.Head, &f.Chain.GetView().Head.Header) > 0 })
	}
	if !f.needsCertifiedBlock(hinted) {
		return
	}
	_ = f.fetchChain(wire.RequestCertifiedBlocksAfter, hinted.isVerified, func() bool { return f.needsCertifiedBlock(hinted) })
	if !f.needsCertifiedBlock(hinted) {
		// If it is invalid, its repetition after the next status costs the peer its score.
		_ = f.HandleUnincludedCertificate(f.peer.Key, hinted.certificate)
	}
}

// fetchChain imports blocks while isNeeded holds and the peer makes progress.
func (f *fetch) fetchChain(requestKind uint8, hasCertifiedTarget bool, isNeeded func() bool) error {
	head := f.Chain.GetView().HeadState
	isUnusable := f.Chain.Failures.FindFailure(f.peer.Head.ParentRoot) != nil ||
		head.GetUpgrade().GetVersion(f.peer.Head.Position.GetSlot()) > types.HighestVersion
	if isUnusable && int64(f.Clock.Elapsed()) < f.cursors.nextUnusableFetchAt.Load() {
		return nil
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	current := &chainFetch{
		fetch: f, isNeeded: isNeeded, cancel: cancel, canContinue: true,
		hasCertifiedTarget: hasCertifiedTarget, refusesSurplus: f.reputation.hasMark(f.peer.Member, markSurplus), seenImport: f.cursors.lastImported.Load(),
	}
	f.openChain.Store(current)
	defer f.openChain.Store(nil)
	current.loadResumePoint()
	defer current.saveResumePoint()
	for current.canContinue && isNeeded() {
		locator := slices.Concat(current.last, f.Chain.Failures.GetLatestFailedDescendants(), f.listSideTip(),
			f.Chain.Tree.GetLocator(f.peer.EarliestSlot, f.cursors.knownAnchor.Load()))
		current.parents, current.canContinue, current.frameCount = locator[:min(len(locator), maxLocatorLength)], false, 0
		request := &types.BlocksAfterRequest{Count: wire.MaxRequestCount, Locator: current.parents}
		err := f.sendRequest(ctx, requestKind, request, current.handleBlock)
		if importErr := current.importDeferred(); errors.Is(importErr, wire.ErrInvalid) {
			f.excludePeer(&f.peer, true, importErr)
			return importErr
		} else if err != nil || importErr != nil {
			return err
		}
	}
	return nil
}

func (f *chainFetch) loadResumePoint() {
	point, _ := f.cursors.resumePoints.Peek(f.peer.Key)
	f.cursors.resumePoints.Remove(f.peer.Key)
	if f.Clock.Elapsed() < point.expiresAt && point.seenImport == f.seenImport && f.Chain.Tree.GetTreeEntry(point.root) != nil {
		f.last = []types.Root{point.root}
	}
}

func (f *chainFetch) saveResumePoint() {
	if len(f.last) > 0 && f.isNeeded() {
		f.cursors.resumePoints.Add(f.peer.Key, resumePoint{f.last[0], f.seenImport, f.Clock.Elapsed() + f.getDuration(timing.ResumePointLifetime)})
	}
}

func (f *chainFetch) handleBlock(payload []byte) error {
	block, err := types.DecodeBlock(payload)
	if err != nil {
		return wire.MarkInvalid(err)
	}
	if !slices.Contains(f.parents, block.Header.ParentRoot) {
		return fmt.Errorf("%w: block at slot=%d has parent_root=%s, which was not asked for", wire.ErrInvalid, block.Header.Position, block.Header.ParentRoot)
	}
	f.frameCount++
	if f.frameCount > wire.MaxRequestCount {
		return fmt.Errorf("%w: more than the %d blocks that were asked for", wire.ErrInvalid, wire.MaxRequestCount)
	}
	f.canContinue = false
	// Positions must rise, or a peer could repeat known blocks for ever. An honest peer goes back only after a reorg.
	if !block.Header.Position.IsAfter(f.lastPosition) {
		return wire.ErrStop
	}
	f.parents, f.last, f.lastPosition = []types.Root{block.Root}, []types.Root{block.Root}, block.Header.Position
	isDeferrable := f.Chain.IsAnchored(block.Root) && !f.Chain.IsKnown(block.Root)
	if !isDeferrable {
		if err := f.importDeferred(); err != nil {
			return err
		}
	}
	f.deferred, f.deferredBytes = append(f.deferred, block), f.deferredBytes+len(payload)
	if f.deferredBytes < maxDeferredBytes && isDeferrable {
		return nil
	}
	return f.importDeferred()
}

// importDeferred imports the received blocks. Several are blocks of an anchor, which can share one transition (SYNC-JUMP-2).
func (f *chainFetch) importDeferred() error {
	blocks := f.deferred
	f.deferred, f.deferredBytes = nil, 0
	if len(blocks) > 1 && f.Chain.ImportFinalRun(blocks) {
		f.noteImport(blocks[len(blocks)-1])
		f.canContinue = true
		return nil
	}
	for _, block := range blocks {
		isImported, err := f.importBlock(block)
		f.isFrameRedundant, f.canContinue = !isImported, false
		if err != nil {
			return err
		}
		if !isImported && f.failedCount == 0 && (f.cursors.lastImported.Load() != f.seenImport || !f.isNeeded()) {
			f.isSuperseded = true
			return wire.ErrStop
		}
		f.canContinue = true
	}
	return nil
}

// importBlock returns wire.ErrStop if the rest of the chain cannot be imported.
func (f *chainFetch) importBlock(block *types.Block) (isImported bool, err error) {
	isSurplus := !f.Chain.IsKnown(block.Root) && !f.hasCertifiedTarget &&
		len(f.Chain.Tree.ListEntriesAt(block.Header.Position))+len(f.Chain.Failures.ListFailedAt(block.Header.Position)) >= maxBlocksPerSlot
	if isSurplus && f.refusesSurplus {
		return false, wire.ErrStop
	}

	if isSurplus {
		f.reputation.markMember(f.peer.Member, markSurplus)
	}
	if f.Chain.Failures.FindFailure(block.Root) == nil {
		err = f.Host.ImportBlock(block)
	}
	code, hasFailed := types.GetCode(err), f.Chain.Failures.FindFailure(block.Root) != nil
	if hasFailed || code == types.CodeUnsupportedVersion {
		f.cursors.nextUnusableFetchAt.Store(int64(f.Clock.Elapsed() + f.getDuration(timing.Slot)))
		f.failedCount++
	}
	switch {
	case hasFailed && f.failedCount <= maxFailedDescendantReads:
		return false, nil // A descendant may have a certificate (SYNC-FETCH-5).
	case hasFailed:
		return false, wire.ErrStop
	case err == nil:
		f.noteImport(block)
		return true, nil
	case (code == types.CodeDuplicate || code == types.CodeFinalizedSlot) && f.Chain.IsKnown(block.Root):
		return false, nil
	case code == types.CodeDuplicate || code == types.CodeFinalizedSlot || code == types.CodeFutureSlot ||
		code == types.CodeUnknownParent || code == types.CodeUnsupportedVersion:
		return false, wire.ErrStop
	}
	return false, wire.MarkInvalid(err)
}

func (f *chainFetch) noteImport(block *types.Block) {
	f.hasImported = true
	f.hasImportedBlock.Store(true)
	f.seenImport = new(block.Root)
	f.cursors.lastImported.Store(f.seenImport)
	f.setProgress("blocks", block.Header.GetSlot(), min(f.peer.Head.Position.GetSlot(), f.Chain.Network.GetNonNegativeSlot(f.Clock.Now())))
}

// isCertifiedHead reports whether the peer's chain should lead to a block that a verified certificate or proof names.
func (f *fetch) isCertifiedHead() bool {
	waiting, root := f.Chain.GetView().Waiting, types.ComputeRoot(&f.peer.Head)
	return waiting != nil && !f.peer.FinalizedHorizon.IsBefore(f.Chain.Network.GetHorizon(&waiting.Proof.Data)) ||
		slices.ContainsFunc(f.Chain.ListCertificates(), func(cached *types.Certificate) bool { return cached.Data.BlockRoot == root })
}

// listSideTip returns lastImported if it is on a side branch.
func (s *Syncer) listSideTip() []types.Root {
	root := s.cursors.lastImported.Load()
	if root == nil {
		return nil
	}
	if entry := s.Chain.Tree.GetTreeEntry(*root); entry != nil {
		if isCanonical, _ := s.Chain.Tree.ClassifyEntry(entry); !isCanonical {
			return []types.Root{*root}
		}
	}
	return nil
}
