package syncer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxFailedDescendantReads = 64
	maxLocatorLength         = 64
	// A block is surplus if the tree has maxBlocksPerSlot others of its slot (SYNC-FETCH-6).
	maxBlocksPerSlot = 2
	surplusSlots     = 32
	maxResumePoints  = 256
	// resumeSlots outlasts the exclusion that follows a timeout.
	resumeSlots = 2 * exclusionSlots
)

// resumePoint is the last block of a fetch that ended early.
type resumePoint struct {
	root types.Root
	// seenImport is Syncer.lastImported at that time. After another fetch's import, the point may be far behind.
	seenImport *types.Root
	expiresAt  time.Duration
}

// chainFetch follows one of a peer's chains.
type chainFetch struct {
	*fetch
	isNeeded func() bool
	cancel   context.CancelFunc
	// parents has the roots that the next block may have as its parent.
	parents  []types.Root
	last     []types.Root
	lastSlot uint64
	// seenImport is Syncer.lastImported as of the start, or of this fetch's last import.
	seenImport *types.Root
	// frameCount counts the current response's blocks.
	frameCount, failedCount                         int
	canContinue, refusesSurplus, hasCertifiedTarget bool
}

// fetchChains imports the chains of the peer's head and of its loose certificate, as far as they are needed.
func (f *fetch) fetchChains() {
	hinted := f.takeHint(f.peer.Key)
	err := f.fetchChain(wire.RequestBlocksAfter, f.isCertifiedHead(), func() bool { return f.needsParent(hinted) || f.needsBlocks(&f.peer) })
	f.lacksHistory = errors.Is(err, wire.ErrUnavailable)
	if !f.needsCertifiedBlock(hinted) {
		return
	}
	_ = f.fetchChain(wire.RequestCertifiedBlocksAfter, hinted.isVerified, func() bool { return f.needsCertifiedBlock(hinted) })
	if !f.needsCertifiedBlock(hinted) {
		// If it is invalid, its repetition after the next status costs the peer its score.
		_ = f.HandleLooseCertificate(f.peer.Key, hinted.certificate)
	}
}

// fetchChain imports blocks while isNeeded holds and the peer makes progress.
func (f *fetch) fetchChain(requestKind uint8, hasCertifiedTarget bool, isNeeded func() bool) error {
	head := f.Chain.GetView().HeadState
	isUnusable := f.Chain.Failures.FindFailure(f.peer.Head.ParentRoot) != nil || head.GetUpgrade().GetVersion(f.peer.Head.Slot) > types.HighestVersion
	if isUnusable && int64(f.Clock.Elapsed()) < f.nextUnusableFetchAt.Load() {
		return nil
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	current := &chainFetch{
		fetch: f, isNeeded: isNeeded, cancel: cancel, canContinue: true,
		hasCertifiedTarget: hasCertifiedTarget, refusesSurplus: f.hasServedSurplus(f.peer.Member), seenImport: f.lastImported.Load(),
	}
	f.openChain.Store(current)
	defer f.openChain.Store(nil)
	current.loadResumePoint()
	defer current.saveResumePoint()
	for current.canContinue && isNeeded() {
		locator := slices.Concat(current.last, f.Chain.Failures.GetLatestFailedDescendants(), f.listSideTip(), f.Chain.Tree.GetLocator(f.peer.EarliestSlot, f.knownAnchor.Load()))
		current.parents, current.canContinue, current.frameCount = locator[:min(len(locator), maxLocatorLength)], false, 0
		request := &types.BlocksAfterRequest{Count: wire.MaxRequestCount, Locator: current.parents}
		if err := f.sendRequest(ctx, requestKind, request, current.handleBlock); err != nil {
			return err
		}
	}
	return nil
}

func (f *chainFetch) loadResumePoint() {
	point, _ := f.resumePoints.Peek(f.peer.Key)
	f.resumePoints.Remove(f.peer.Key)
	if f.Clock.Elapsed() < point.expiresAt && point.seenImport == f.seenImport && f.Chain.Tree.GetTreeEntry(point.root) != nil {
		f.last = []types.Root{point.root}
	}
}

func (f *chainFetch) saveResumePoint() {
	if len(f.last) > 0 && f.isNeeded() {
		f.resumePoints.Add(f.peer.Key, resumePoint{f.last[0], f.seenImport, f.Clock.Elapsed() + f.getDuration(resumeSlots)})
	}
}

func (f *chainFetch) handleBlock(payload []byte) error {
	block, err := types.DecodeBlock(payload)
	if err != nil {
		return wire.MarkInvalid(err)
	}
	if !slices.Contains(f.parents, block.Header.ParentRoot) {
		return fmt.Errorf("%w: block at slot=%d has parent_root=%s, which was not asked for", wire.ErrInvalid, block.Header.Slot, block.Header.ParentRoot)
	}
	f.frameCount++
	if f.frameCount > wire.MaxRequestCount {
		return fmt.Errorf("%w: more than the %d blocks that were asked for", wire.ErrInvalid, wire.MaxRequestCount)
	}
	f.canContinue = false
	// Slots must rise, or a peer could repeat known blocks for ever. An honest peer goes back only after a reorg.
	if block.Header.Slot <= f.lastSlot {
		return wire.ErrStop
	}
	f.parents, f.last, f.lastSlot = []types.Root{block.Root}, []types.Root{block.Root}, block.Header.Slot
	isImported, err := f.importBlock(block)
	f.isFrameRedundant = !isImported
	if err != nil {
		return err
	}
	if !isImported && f.failedCount == 0 && (f.lastImported.Load() != f.seenImport || !f.isNeeded()) {
		f.isSuperseded = true
		return wire.ErrStop
	}
	f.canContinue = true
	return nil
}

// importBlock returns wire.ErrStop if the rest of the chain is of no use.
func (f *chainFetch) importBlock(block *types.Block) (isImported bool, err error) {
	isSurplus := !f.Chain.IsKnown(block.Root) && !f.hasCertifiedTarget &&
		len(f.Chain.Tree.ListEntriesAt(block.Header.Slot))+len(f.Chain.Failures.ListFailedAt(block.Header.Slot)) >= maxBlocksPerSlot
	if isSurplus && f.refusesSurplus {
		return false, wire.ErrStop
	}

	if isSurplus {
		f.noteSurplus(f.peer.Member)
	}
	if f.Chain.Failures.FindFailure(block.Root) == nil {
		err = f.Host.ImportBlock(block)
	}
	code, hasFailed := types.GetCode(err), f.Chain.Failures.FindFailure(block.Root) != nil
	if hasFailed || code == types.CodeUnsupportedVersion {
		f.nextUnusableFetchAt.Store(int64(f.Clock.Elapsed() + f.getDuration(1)))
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
	case code == types.CodeDuplicate || code == types.CodeFinalizedSlot || code == types.CodeFutureSlot || code == types.CodeUnknownParent || code == types.CodeUnsupportedVersion:
		return false, wire.ErrStop
	}
	return false, wire.MarkInvalid(err)
}

func (f *chainFetch) noteImport(block *types.Block) {
	f.hasImported = true
	f.hasImportedBlock.Store(true)
	f.seenImport = new(block.Root)
	f.lastImported.Store(f.seenImport)
	f.setProgress("blocks", block.Header.Slot, min(f.peer.Head.Slot, f.Chain.Network.GetNonNegativeSlot(f.Clock.Now())))
}

// isCertifiedHead reports whether the peer's chain should lead to a block that a verified certificate or proof names.
func (f *fetch) isCertifiedHead() bool {
	waiting, root := f.Chain.GetView().Waiting, types.ComputeRoot(&f.peer.Head)
	return waiting != nil && f.peer.FinalizedHorizon >= f.Chain.Network.GetHorizon(&waiting.Proof.Data) ||
		slices.ContainsFunc(f.Chain.ListCertificates(), func(cached *types.Certificate) bool { return cached.Data.BlockRoot == root })
}

func (s *Syncer) noteSurplus(member uint64) {
	defer s.lock()()
	s.surplusUntil[member] = s.Clock.Elapsed() + s.getDuration(surplusSlots)
}

func (s *Syncer) hasServedSurplus(member uint64) bool {
	defer s.lock()()
	maps.DeleteFunc(s.surplusUntil, func(_ uint64, until time.Duration) bool { return until <= s.Clock.Elapsed() })
	return s.surplusUntil[member] > 0
}

// listSideTip returns lastImported if it is on a side branch.
func (s *Syncer) listSideTip() []types.Root {
	root := s.lastImported.Load()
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
