package broadcast

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Limits of PART-ASSEMBLE-2 and PART-SYNC-1. A divisor gives a fraction of a slot.
const (
	maxAssemblies       = 4
	assemblyLifeSlots   = 2
	previewLifeSlots    = 3
	queuedLifeSlots     = 8
	idleAssemblyDivisor = 2
	syncDelayDivisor    = 3
)

// assembly is an accepted manifest with its verified parts.
type assembly struct {
	root     types.Root
	manifest *types.BlockManifest
	// A preview has a manifest with only its slot, count and part roots.
	isPreview bool
	// partIndices maps each part root to its last position.
	partIndices map[types.Root]int
	verified    ssz.Bitlist
	// transfers and hashes have the size of the whole block once a part has arrived. The bytes of a
	// verified part never change, so the import and the writers of parts share them.
	transfers types.Transfers
	hashes    []types.Root
	// isNeeded is false once the block is in the tree or has failed.
	isNeeded      bool
	requestOrder  []int
	peerExchanges map[types.EdKey]*peerExchange

	acceptedAt time.Time
	// grownAt is when it started or last gained a part; usedAt also covers serving one.
	grownAt, usedAt time.Time
	// announceAt is when the next have is due, or zero.
	announceAt time.Time
}

// peerExchange is the exchange of one assembly's parts with one node key.
type peerExchange struct {
	asked       ssz.Bitlist
	outstanding []request
	// waitingSince is the peer's last delivery, or the start of the wait for the first.
	waitingSince time.Time
	granted      ssz.Bitlist // The parts that were ever queued.
	queued       []int
}

func (a *assembly) countParts() int { return len(a.manifest.PartRoots) }

func (a *assembly) isComplete() bool { return a.verified.Count() == a.countParts() }

func (a *assembly) getPosition() types.Position { return a.manifest.Block.Header.Position }

func (a *assembly) openPeerExchange(peer types.EdKey) *peerExchange {
	if a.peerExchanges[peer] == nil {
		a.peerExchanges[peer] = &peerExchange{asked: ssz.NewBitlist(a.countParts()), granted: ssz.NewBitlist(a.countParts())}
	}
	return a.peerExchanges[peer]
}

func (e *Exchange) findAssembly(root types.Root) *assembly {
	if index := slices.IndexFunc(e.assemblies, func(current *assembly) bool { return current.root == root }); index >= 0 {
		return e.assemblies[index]
	}
	return nil
}

func (e *Exchange) getExpiry(current *assembly) time.Time {
	if current.isPreview { // ExpirePreviews normally comes first.
		return current.acceptedAt.Add(previewLifeSlots * e.slotDuration)
	}
	if !current.isComplete() {
		return current.grownAt.Add(assemblyLifeSlots * e.slotDuration)
	}
	expiry, idleExpiry := current.acceptedAt.Add(assemblyLifeSlots*e.slotDuration), current.usedAt.Add(e.slotDuration/idleAssemblyDivisor)
	if current.isNeeded { // The block is in the import queue.
		return current.grownAt.Add(queuedLifeSlots * e.slotDuration)
	}
	if idleExpiry.Before(expiry) {
		return idleExpiry
	}
	return expiry
}

// StartAssembly begins to collect a block's parts for an accepted manifest (PART-ASSEMBLE-1 and PART-ASSEMBLE-2). transfers is
// nil, or all of the block's: they complete the assembly, even an existing one, and the caller imports
// the block itself.
func (e *Exchange) StartAssembly(manifest *types.BlockManifest, transfers types.Transfers, now time.Time) {
	root := manifest.Block.Header.ComputeRoot()
	current := e.findAssembly(root)
	if current == nil {
		blocks := slices.DeleteFunc(slices.Clone(e.assemblies), func(other *assembly) bool { return other.isPreview })
		if len(blocks) == maxAssemblies {
			lowest := slices.MinFunc(blocks, func(a, b *assembly) int { return a.getPosition().Compare(b.getPosition()) })
			if !lowest.getPosition().IsBefore(manifest.Block.Header.Position) {
				return
			}
			e.assemblies = slices.DeleteFunc(e.assemblies, func(other *assembly) bool { return other == lowest })
		}
		current = e.addAssembly(root, manifest, now)
	}
	e.fillAssembly(current, transfers, nil, now)
}

func (e *Exchange) addAssembly(root types.Root, manifest *types.BlockManifest, now time.Time) *assembly {
	partCount := len(manifest.PartRoots)
	added := &assembly{
		root: root, manifest: manifest, verified: ssz.NewBitlist(partCount), isNeeded: true, partIndices: make(map[types.Root]int, partCount),
		requestOrder: e.random.Perm(partCount), peerExchanges: map[types.EdKey]*peerExchange{}, acceptedAt: now, grownAt: now,
	}
	for index, partRoot := range manifest.PartRoots {
		added.partIndices[partRoot] = index
	}
	e.assemblies = append(e.assemblies, added)
	return added
}

// fillAssembly completes an assembly with transfers or, if that is nil, copies the parts that the others have.
func (e *Exchange) fillAssembly(current *assembly, transfers types.Transfers, hashes []types.Root, now time.Time) {
	if current.isComplete() {
		return
	}
	if transfers != nil {
		current.transfers, current.hashes = transfers, hashes
	}
	for index, partRoot := range current.manifest.PartRoots {
		if transfers != nil {
			e.markVerified(current, index, now)
		} else if part, partHashes := e.FindPart(partRoot); part != nil {
			e.storePart(current, index, part, partHashes, now)
		}
	}
}

// storePart copies a part that has the root at index, and queues the block if that completes it.
func (e *Exchange) storePart(current *assembly, index int, transfers types.Transfers, hashes []types.Root, now time.Time) {
	count := int(current.manifest.TransferCount)
	if current.isPreview && !current.isNeeded || current.verified.Get(index) || transfers.Len() != min(types.PartTransfers, count-index*types.PartTransfers) {
		return
	}
	if current.transfers == nil {
		current.transfers, current.hashes = make(types.Transfers, count*types.TransferSize), make([]types.Root, count)
	}
	copy(current.transfers.GetPart(index), transfers)
	copy(current.hashes[index*types.PartTransfers:], hashes)
	e.markVerified(current, index, now)
	if current.isComplete() && current.isNeeded && !current.isPreview {
		e.completed = append(e.completed, current.manifest.BuildBlock(current.transfers, current.hashes))
		current.hashes = nil
	}
}

func (e *Exchange) markVerified(current *assembly, index int, now time.Time) {
	current.verified.Set(index)
	current.grownAt, current.usedAt = now, now
	for _, other := range current.peerExchanges {
		other.outstanding = slices.DeleteFunc(other.outstanding, func(pending request) bool { return pending.index == index })
	}
	if current.isComplete() {
		current.announceAt = now
	} else if current.announceAt.IsZero() {
		current.announceAt = now.Add(e.slotDuration / announceDelayDivisor)
	}
}

// StopRequests notes that the block with root is in the tree or has failed (PART-ASSEMBLE-1).
func (e *Exchange) StopRequests(root types.Root) {
	if current := e.findAssembly(root); current != nil {
		current.isNeeded = false
	}
}

// GetSyncDelay returns how much longer PART-SYNC-1 leaves the block with root to its assembly, or 0.
func (e *Exchange) GetSyncDelay(root types.Root, now time.Time) time.Duration {
	if current := e.findAssembly(root); current != nil && current.isNeeded {
		return max(0, e.slotDuration/syncDelayDivisor-now.Sub(current.grownAt))
	}
	return 0
}

// FindManifest returns the manifest against which the caller must verify a peer's part, or nil if
// PART-VERIFY-1 drops the part unchecked.
func (e *Exchange) FindManifest(peer types.EdKey, part *wire.BlockPart) *types.BlockManifest {
	current := e.findAssembly(part.BlockRoot)
	if current == nil || part.Index >= uint64(current.countParts()) || current.verified.Get(int(part.Index)) ||
		!current.openPeerExchange(peer).asked.Get(int(part.Index)) {
		return nil
	}
	return current.manifest
}

// AddPart copies a part that passed VerifyPart with the result hashes into every assembly that has its
// root. For a part of a preview it returns the read-only copy, and otherwise nil.
func (e *Exchange) AddPart(peer types.EdKey, part *wire.BlockPart, hashes []types.Root, now time.Time) types.Transfers {
	manifest := e.FindManifest(peer, part)
	if manifest == nil {
		return nil
	}
	current, index := e.findAssembly(part.BlockRoot), int(part.Index)
	current.peerExchanges[peer].waitingSince = now
	e.storePart(current, index, part.Transfers, hashes, now)
	for _, other := range e.assemblies {
		if otherIndex, found := other.partIndices[manifest.PartRoots[index]]; found {
			e.storePart(other, otherIndex, part.Transfers, hashes, now)
		}
	}
	if !current.isPreview || !current.isNeeded {
		return nil
	}
	return current.transfers.GetPart(index)
}

// ListAssembling returns the headers of the needed blocks that lack parts.
func (e *Exchange) ListAssembling() (headers []types.BlockHeader) {
	for _, current := range e.assemblies {
		if current.isNeeded && !current.isPreview && !current.isComplete() {
			headers = append(headers, current.manifest.Block.Header)
		}
	}
	return headers
}

// FindGrowingPosition returns the highest position of a needed manifest whose assembly has started or gained a part after since.
func (e *Exchange) FindGrowingPosition(since time.Time) (highest types.Position) {
	for _, current := range e.assemblies {
		if current.isNeeded && !current.isPreview && current.grownAt.After(since) {
			highest = types.GetLater(highest, current.manifest.Block.Header.Position)
		}
	}
	return highest
}
