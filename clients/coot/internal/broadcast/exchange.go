// Package broadcast implements the assemblies of broadcast.md and decides which parts to announce, request and serve.
// It performs no I/O: each peer's writers take their frames when they are signalled, so nothing is queued for a slow peer.
package broadcast

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxAssemblies is that of PART-ASSEMBLE-2.
const maxAssemblies = 4

// Exchange is safe for concurrent use. It hashes parts outside its lock.
type Exchange struct {
	// Signal is notified when Step must run, and PreviewSignal when TakePreviewParts has something to return.
	Signal, PreviewSignal limits.Signal
	config                *types.Config
	clock                 clock.Clock

	mutex      sync.Mutex
	random     *rand.Rand
	assemblies []*assembly
	peers      []*Peer
	// slowUntil has the members of which a peer has timed out (PART-REQUEST-2), with a monotonic time.
	slowUntil map[uint64]time.Duration
}

// New returns an exchange without peers. It takes ownership of random.
func New(config *types.Config, timeSource clock.Clock, random *rand.Rand) *Exchange {
	return &Exchange{
		Signal: limits.NewSignal(), PreviewSignal: limits.NewSignal(),
		config: config, clock: timeSource, random: random, slowUntil: map[uint64]time.Duration{},
	}
}

func (e *Exchange) lock() (unlock func()) {
	e.mutex.Lock()
	return e.mutex.Unlock
}

func (e *Exchange) findAssembly(root types.Root) *assembly {
	for _, current := range e.assemblies {
		if current.root == root {
			return current
		}
	}
	return nil
}

// StartAssembly starts to request the parts of an accepted manifest. It returns the block if previews already have all of them.
func (e *Exchange) StartAssembly(manifest *types.BlockManifest) (completed []*types.Block) {
	return e.startBlockAssembly(NewDraft(manifest))
}

func (e *Exchange) startBlockAssembly(draft *Draft) (completed []*types.Block) {
	defer e.lock()()
	if e.findAssembly(draft.root) != nil {
		return nil
	}
	blocks := slices.DeleteFunc(slices.Clone(e.assemblies), (*assembly).isPreview)
	if len(blocks) == maxAssemblies {
		if !draft.position.IsAfter(blocks[0].position) {
			return nil
		}
		e.assemblies = slices.DeleteFunc(e.assemblies, func(current *assembly) bool { return current == blocks[0] })
	}
	started := e.addAssembly(draft)
	if draft.IsComplete() || e.fillDraft(draft) {
		completed = e.noteProgress(started)
	}
	e.requestParts(started)
	return completed
}

func (e *Exchange) addAssembly(draft *Draft) *assembly {
	now := e.clock.Elapsed()
	added := &assembly{
		Draft: draft, requests: make([]partRequest, draft.countParts()),
		progressByPeer: map[*Peer]*peerProgress{}, granted: map[types.EdKey]types.Bits{}, acceptedAt: now, progressAt: now,
	}
	e.assemblies = append(e.assemblies, added)
	slices.SortStableFunc(e.assemblies, func(left, right *assembly) int { return left.position.Compare(right.position) })
	e.Signal.Notify()
	return added
}

// FillDraft gives a draft the parts that assemblies have (PART-PREVIEW-4).
func (e *Exchange) FillDraft(draft *Draft) {
	defer e.lock()()
	e.fillDraft(draft)
}

func (e *Exchange) fillDraft(draft *Draft) (hasCopied bool) {
	for _, source := range e.assemblies {
		if source.Draft != draft && draft.copyParts(source.Draft) {
			hasCopied = true
		}
	}
	return hasCopied
}

// ServeBlock starts a complete assembly for a block that this node publishes (PART-PUBLISH-1).
func (e *Exchange) ServeBlock(block *types.Block) {
	draft := NewDraft(types.NewManifest(block))
	draft.adoptBlock(block)
	e.startBlockAssembly(draft)
}

// HandleImport is CompleteAssembly that also stops requesting the previews that the block makes obsolete.
func (e *Exchange) HandleImport(block *types.Block) {
	defer e.CompleteAssembly(block)
	defer e.lock()()
	for _, current := range e.assemblies {
		if current.isPreview() && !current.position.IsAfter(block.Header.Position) {
			current.finishPreview(block)
		}
	}
}

// CompleteAssembly gives a block's assembly, if it has one, the parts that it lacks.
func (e *Exchange) CompleteAssembly(block *types.Block) {
	defer e.lock()()
	if current := e.findAssembly(block.Root); current != nil {
		if !current.IsComplete() {
			current.adoptBlock(block)
			e.noteProgress(current)
		}
		current.isStopped = true
		e.Signal.Notify()
	}
}

// ListIncomplete returns the headers of the blocks that are being assembled.
func (e *Exchange) ListIncomplete() (headers []*types.BlockHeader) {
	defer e.lock()()
	for _, current := range e.assemblies {
		if !current.isPreview() && !current.IsComplete() {
			headers = append(headers, &current.manifest.Block.Header)
		}
	}
	return headers
}

// FindActivePosition returns the highest position of a block whose assembly has started or gained a part within maxAge, or zero.
// hasIncomplete says whether any block lacks parts, however long it has been idle.
func (e *Exchange) FindActivePosition(maxAge time.Duration) (position types.Position, hasIncomplete bool) {
	defer e.lock()()
	for _, current := range e.assemblies {
		if current.isPreview() || current.isStopped {
			continue
		}
		hasIncomplete = hasIncomplete || !current.IsComplete()
		if e.clock.Elapsed() < current.progressAt+maxAge {
			position = types.SelectLater(position, current.position)
		}
	}
	return position, hasIncomplete
}

// StopRequests is called for a block that has failed or left the import queue. Its verified parts are still served.
func (e *Exchange) StopRequests(root types.Root) {
	defer e.lock()()
	if current := e.findAssembly(root); current != nil {
		current.isStopped = true
		e.Signal.Notify()
	}
}

// IsAssembling reports whether a block's assembly has started or gained a part recently (PART-SYNC-1).
func (e *Exchange) IsAssembling(root types.Root) bool {
	defer e.lock()()
	current := e.findAssembly(root)
	return current != nil && e.clock.Elapsed() < current.progressAt+e.config.GetSegmentDuration(timing.SyncFallback)
}

// noteDelivery restarts the timeout of a peer that was asked for a part. It returns the assembly if that lacks the part.
func (e *Exchange) noteDelivery(peer *Peer, part *types.EncodedPart) *assembly {
	defer e.lock()()
	current := e.findAssembly(part.BlockRoot)
	if current == nil || part.Index >= uint64(current.countParts()) || current.verified.Has(int(part.Index)) {
		return nil
	}
	supplier := current.progressByPeer[peer]
	if supplier == nil || !supplier.requested.Has(int(part.Index)) {
		return nil
	}
	e.restartTimeout(supplier)
	return current
}

// HandlePart verifies a requested part and returns the blocks that it completes. It does not retain part.
// An error means that the part is invalid.
func (e *Exchange) HandlePart(peer *Peer, part *types.EncodedPart) (completed []*types.Block, err error) {
	current := e.noteDelivery(peer, part)
	if current == nil {
		return nil, nil
	}
	hashes, err := current.verifyPart(part)
	if err != nil {
		e.RemovePeer(peer)
		return nil, err
	}
	defer e.lock()()
	if current.verified.Has(int(part.Index)) {
		return nil, nil
	}
	current.storePart(int(part.Index), part.Transfers, hashes)
	if current.isPreview() || !current.IsComplete() {
		current.unchecked = append(current.unchecked, int(part.Index))
		e.PreviewSignal.Notify()
	}
	for _, other := range e.assemblies {
		if other == current || other.copyParts(current.Draft) {
			completed = append(completed, e.noteProgress(other)...)
			e.requestParts(other)
		}
	}
	return completed, nil
}

// noteProgress is called after an assembly has gained parts. It returns its block if that is now complete.
func (e *Exchange) noteProgress(current *assembly) (completed []*types.Block) {
	for index := range current.verified.All {
		current.requests[index] = partRequest{}
	}
	wasAnnounced := !current.hasUnannouncedParts
	current.progressAt, current.hasUnannouncedParts = e.clock.Elapsed(), true
	// The last part usually follows at once, and one have then announces both.
	if wasAnnounced && current.verified.Count() == current.countParts()-1 {
		current.nextHaveAt = current.progressAt + e.config.GetSegmentDuration(timing.HaveInterval)
	}
	if current.IsComplete() || current.progressAt >= current.nextHaveAt {
		e.announceParts(current)
	}
	if current.IsComplete() || wasAnnounced && current.hasUnannouncedParts {
		e.Signal.Notify()
	}
	if current.IsComplete() && !current.isPreview() {
		current.unchecked = nil // The import verifies the rest in longer batches.
		return []*types.Block{current.GetBlock()}
	}
	return nil
}

func (e *Exchange) getExpiry(current *assembly) time.Duration {
	lifetime := e.config.GetDuration(timing.AssemblyLifetime)
	switch {
	case current.isPreview():
		untilEnd := e.config.GetSlotStart(int64(current.position.GetSlot()) + 1).Sub(e.clock.Now())
		return min(e.clock.Elapsed()+untilEnd, current.acceptedAt+2*lifetime) // The second bound is for a clock step.
	case !current.IsComplete():
		return current.progressAt + lifetime
	case !current.isStopped:
		return clock.Never // Its block is in the import queue.
	}
	return min(current.acceptedAt+lifetime, max(current.progressAt, current.servedAt)+e.config.GetDuration(timing.IdleAssemblyLifetime))
}

// Step does the timed work that is due, and returns the time after which to call it again.
func (e *Exchange) Step() time.Duration {
	defer e.lock()()
	now, nextAt := e.clock.Elapsed(), time.Duration(math.MaxInt64)
	maps.DeleteFunc(e.slowUntil, func(_ uint64, until time.Duration) bool { return until <= now })
	e.assemblies = slices.DeleteFunc(e.assemblies, func(current *assembly) bool { return e.getExpiry(current) <= now })
	for _, current := range e.assemblies {
		if current.hasUnannouncedParts && current.nextHaveAt <= now {
			e.announceParts(current)
		} else if current.hasUnannouncedParts {
			nextAt = min(nextAt, current.nextHaveAt)
		}
		nextAt = min(nextAt, e.expireRequests(current), e.getExpiry(current))
	}
	return nextAt - now
}

// GetUsage reports the assemblies under a block limit.
func (e *Exchange) GetUsage(blockLimit int) limits.Usage {
	defer e.lock()()
	// An assembly has each transfer with its hash and two copies of its result. Previews exist for up to three slots.
	const transferBytes, previewSlotCount = types.SignedTransferBytes + len(types.Root{}) + 2, 3
	transferCount := 0
	for _, current := range e.assemblies {
		transferCount += len(current.hashes)
	}
	return limits.CountUsage("block_assemblies", transferCount, (maxAssemblies+previewSlotCount)*blockLimit, transferBytes)
}
