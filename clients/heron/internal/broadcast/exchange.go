// Package broadcast assembles large blocks from their parts and serves those parts (broadcast.md).
// It performs no I/O: after each event its owner calls Schedule, and sends what TakeFrames and
// TakePart return.
package broadcast

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of PART-ASSEMBLE-2.
const (
	maxAssemblies    = 4
	maxAssemblySlots = 2
)

// Options configures an Exchange.
type Options struct {
	Config *types.Config
	Clock  types.Clock
	// Random orders the requests for parts.
	Random *rand.Rand
	// IsKnown reports whether a block is in the tree or failed. It must not block.
	IsKnown func(types.Root) bool
	// IsQueued reports whether a block waits for its import or is in it. It must not block.
	IsQueued func(types.Root) bool
}

// Exchange holds the assemblies. It is safe for concurrent use.
type Exchange struct {
	Options

	mutex sync.Mutex
	// assemblies is ordered by position, and then by age.
	assemblies []*assembly
	peers      []*peer
	// slowUntil ends the demotion of each member's peers (PART-REQUEST-2).
	slowUntil [types.MaxMembers]time.Duration
	// completed lists the blocks that wait for TakeCompleted.
	completed []*types.Block
}

type assembly struct {
	// block has valid transfers and transfer hashes only in the verified parts.
	block    *types.Block
	verified bitset
	// isPreview is set if block only holds the parts of a preview; isTaken once this node has no further use for them.
	isPreview, isTaken bool
	// partIndices maps each part's root to its index.
	partIndices map[ssz.Hash]int
	// requestOrder is a random permutation of the part indices.
	requestOrder []int
	// progressAt is the start or the arrival of the latest part; servedAt is when a part was last sent.
	startedAt, progressAt, servedAt time.Duration
	// announcedCount is the number of verified parts for which a have is due; further ones are due at announceAt.
	announcedCount int
	announceAt     time.Duration
	peerProgress   map[types.EdKey]*peerProgress
}

// NewExchange returns an exchange without assemblies or peers.
func NewExchange(options Options) *Exchange { return &Exchange{Options: options} }

func (a *assembly) countParts() int  { return len(a.requestOrder) }
func (a *assembly) isComplete() bool { return a.verified.count() == a.countParts() }

func (a *assembly) markComplete(block *types.Block, now time.Duration) {
	a.block, a.progressAt = block, now
	for index := range a.countParts() {
		a.verified.add(index)
	}
}

func (e *Exchange) findAssembly(root types.Root) *assembly {
	if index := slices.IndexFunc(e.assemblies, func(a *assembly) bool { return a.block.Root == root }); index >= 0 {
		return e.assemblies[index]
	}
	return nil
}

// addAssembly returns nil if the block gets no assembly (PART-ASSEMBLE-2). Gossip validation bounds the previews.
func (e *Exchange) addAssembly(block *types.Block, isPreview bool) *assembly {
	blocks := slices.DeleteFunc(slices.Clone(e.assemblies), func(a *assembly) bool { return a.isPreview })
	if !isPreview && len(blocks) == maxAssemblies {
		if block.Header.Position.IsAtOrBefore(blocks[0].block.Header.Position) {
			return nil
		}
		e.assemblies = slices.DeleteFunc(e.assemblies, func(a *assembly) bool { return a == blocks[0] })
	}
	now := e.Clock.Monotonic()
	added := &assembly{
		block: block, isPreview: isPreview, requestOrder: e.Random.Perm(types.CountParts(len(block.Body.Transfers))),
		startedAt: now, progressAt: now, peerProgress: map[types.EdKey]*peerProgress{}, partIndices: map[ssz.Hash]int{},
	}
	for index, root := range block.GetPartRoots() {
		added.partIndices[root] = index
	}
	e.assemblies = append(e.assemblies, added)
	slices.SortStableFunc(e.assemblies, func(a, b *assembly) int { return a.block.Header.Position.Compare(b.block.Header.Position) })
	return added
}

// AddManifest starts the assembly of a manifest that gossip validation accepted (PART-ASSEMBLE-1).
func (e *Exchange) AddManifest(manifest *types.BlockManifest) {
	if !e.IsKnown(manifest.Block.Header.Root()) { // Such an assembly would stay empty.
		e.startAssembly(manifest.AllocateBlock(), false)
	}
}

// AddBlock offers all parts of a block whose manifest this node publishes (PART-PUBLISH-1).
func (e *Exchange) AddBlock(block *types.Block) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if a := e.addAssembly(block, false); a != nil {
		a.markComplete(block, e.Clock.Monotonic())
		e.sharePartsWithPreviews(a)
	}
}

// CompleteAssembly reports whether an incomplete assembly is that of block, and then takes all
// parts from it. The caller imports the block.
func (e *Exchange) CompleteAssembly(block *types.Block) bool {
	if block.GetBodyRoot() != block.Header.BodyRoot {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	a := e.findAssembly(block.Root)
	if a == nil || a.isComplete() || a.block.Signature != block.Signature {
		return false
	}
	a.markComplete(block, e.Clock.Monotonic())
	e.sharePartsWithPreviews(a)
	return true
}

// HandlePart implements PART-VERIFY-1, and keeps no reference to part. An error calls for the sender's ban.
func (e *Exchange) HandlePart(key types.EdKey, part *wire.BlockPart) error {
	block := e.recordDelivery(key, part)
	if block == nil {
		return nil
	}
	root := block.GetPartRoots()[part.Index]
	hashes, isValid := block.VerifyPart(int(part.Index), part.Transfers)
	if !isValid {
		e.RemovePeer(key)
		return rule.NewError("PART-VERIFY-1", rule.CodeWrongPart, "part %d of block %s, with length=%d, does not have root=%s",
			part.Index, block.Root, len(part.Transfers), types.Root(root))
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.assemblies {
		index, hasPart := a.partIndices[root]
		if a.block == block { // An invalid block can have one part at two indices.
			index = int(part.Index)
		}
		if hasPart && !a.verified.has(index) && len(types.GetPart(a.block.Body.Transfers, index)) == len(part.Transfers) {
			a.block.SetPart(index, part.Transfers, hashes)
			e.markVerified(a, index)
		}
	}
	return nil
}

// recordDelivery returns the block of a part that is missing and was requested from the peer, or else nil.
func (e *Exchange) recordDelivery(key types.EdKey, part *wire.BlockPart) *types.Block {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	a := e.findAssembly(part.BlockRoot)
	if a == nil || part.Index >= uint64(a.countParts()) {
		return nil
	}
	l := a.peerProgress[key]
	if l == nil || !l.requested.has(int(part.Index)) {
		return nil
	}
	l.progressAt = e.Clock.Monotonic()
	if a.verified.has(int(part.Index)) {
		return nil
	}
	return a.block
}

// GetFetchDelay returns how long sync leaves a block to its assembly, or 0 (PART-SYNC-1).
func (e *Exchange) GetFetchDelay(root types.Root) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if a := e.findAssembly(root); a != nil && !e.IsKnown(root) {
		return max(a.progressAt+timing.AssemblyProgress.Get(e.Config)-e.Clock.Monotonic(), 0)
	}
	return 0
}

// GetUsage reports the memory of the assemblies: their encodings and their transfer hashes.
func (e *Exchange) GetUsage(blockLimit int) bounded.Usage {
	const previewedSlotCount = 2
	const hashBytes = len(ssz.Hash{})
	usage := bounded.Usage{Name: "assemblies", LimitBytes: (maxAssemblies + previewedSlotCount) * (types.GetMaxBlockBytes(blockLimit) + hashBytes*blockLimit)}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.assemblies {
		usage.Bytes += ssz.GetSize(&a.block.SignedBlock) + hashBytes*len(a.block.Body.Transfers)
	}
	return usage
}

// startAssembly adds an assembly with the parts that others already have (PART-PREVIEW-4).
func (e *Exchange) startAssembly(block *types.Block, isPreview bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if a := e.addAssembly(block, isPreview); a != nil {
		for _, index := range e.copyKnownParts(block) {
			e.markVerified(a, index)
		}
		e.sharePartsWithPreviews(a)
	}
}

func (e *Exchange) markVerified(a *assembly, index int) {
	a.progressAt = e.Clock.Monotonic()
	if a.verified.count() == a.announcedCount {
		a.announceAt = a.progressAt + timing.HaveDelay.Get(e.Config)
	}
	a.verified.add(index)
	for _, l := range a.peerProgress {
		l.outstanding = slices.DeleteFunc(l.outstanding, func(r request) bool { return r.index == index })
		l.unsent.remove(index)
	}
	if a.isComplete() && !a.isPreview {
		e.completed = append(e.completed, a.block)
	}
}

// TakeCompleted returns the blocks whose last part has arrived since the last call. The caller imports them.
func (e *Exchange) TakeCompleted() []*types.Block {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	completed := e.completed
	e.completed = nil
	return completed
}

// IsAssembling reports whether a block that is not known yet has an assembly and satisfies isMatch.
func (e *Exchange) IsAssembling(isMatch func(*types.Block) bool) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.assemblies, func(a *assembly) bool { return !a.isPreview && isMatch(a.block) && !e.IsKnown(a.block.Root) })
}

// FindActiveAssembly returns the highest position above head of a manifest whose assembly has started or
// gained a part within maxIdle, or 0. hasAssembly includes idle ones (SEGMENT-STATUS-1).
func (e *Exchange) FindActiveAssembly(head types.Position, maxIdle time.Duration) (highest types.Position, hasAssembly bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.assemblies {
		if position := a.block.Header.Position; !a.isPreview && position.IsAfter(head) {
			hasAssembly = true
			if e.Clock.Monotonic()-a.progressAt <= maxIdle {
				highest = position
			}
		}
	}
	return highest, hasAssembly
}
