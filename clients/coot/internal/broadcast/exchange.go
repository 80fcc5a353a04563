// Package broadcast implements the assemblies of broadcast.md and decides which parts to announce, request and serve.
// It performs no I/O: each peer's writers take their frames when they are signalled, so nothing is queued for a slow peer.
package broadcast

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The values of PART-ASSEMBLE-2 and PART-SYNC-1.
const (
	maxAssemblies     = 4
	lifetimeSlots     = 2
	idleLifetimeSlots = 0.5
	syncFallbackSlots = 1.0 / 3
)

// Exchange is safe for concurrent use. It hashes parts outside its lock.
type Exchange struct {
	// Signal is notified when Step must run.
	Signal limits.Signal
	config *types.Config
	clock  clock.Clock

	mutex      sync.Mutex
	random     *rand.Rand
	assemblies []*assembly
	peers      []*Peer
	// slowUntil has the peers that have timed out (PART-REQUEST-2), with a monotonic time.
	slowUntil map[types.EdKey]time.Duration
}

// New returns an exchange without peers. It takes ownership of random.
func New(config *types.Config, timeSource clock.Clock, random *rand.Rand) *Exchange {
	return &Exchange{Signal: limits.NewSignal(), config: config, clock: timeSource, random: random, slowUntil: map[types.EdKey]time.Duration{}}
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

// StartAssembly starts to request the parts of an accepted manifest, whose block has that root.
func (e *Exchange) StartAssembly(root types.Root, manifest *types.BlockManifest) {
	defer e.lock()()
	if e.findAssembly(root) != nil {
		return
	}
	if len(e.assemblies) == maxAssemblies {
		if manifest.Block.Header.Slot <= e.assemblies[0].manifest.Block.Header.Slot {
			return
		}
		e.assemblies = slices.Delete(e.assemblies, 0, 1)
	}
	now, partCount := e.clock.Elapsed(), len(manifest.PartRoots)
	started := &assembly{
		root: root, manifest: manifest, verified: types.NewBits(partCount), requests: make([]partRequest, partCount),
		links: map[*Peer]*link{}, granted: map[types.EdKey]types.Bits{}, acceptedAt: now, progressAt: now,
	}
	e.assemblies = append(e.assemblies, started)
	slices.SortStableFunc(e.assemblies, func(left, right *assembly) int {
		return cmp.Compare(left.manifest.Block.Header.Slot, right.manifest.Block.Header.Slot)
	})
	e.requestParts(started)
	e.Signal.Notify()
}

// CompleteAssembly takes all parts from a block that the node has by other means. It reports whether any were missing.
func (e *Exchange) CompleteAssembly(block *types.Block) bool {
	defer e.lock()()
	current := e.findAssembly(block.Root)
	if current == nil || current.isComplete() || block.ActualBodyRoot != block.Header.BodyRoot || block.Signature != current.manifest.Block.Signature {
		return false
	}
	current.encoded, current.hashes = block.Encoded, nil
	for index := range current.countParts() {
		current.verified.Set(index)
	}
	clear(current.requests)
	e.noteProgress(current)
	return true
}

// StopRequests is called for a failed block. Its verified parts are still served.
func (e *Exchange) StopRequests(root types.Root) {
	defer e.lock()()
	if current := e.findAssembly(root); current != nil {
		current.hasFailed = true
	}
}

// IsAssembling reports whether a block's assembly has started or gained a part recently (PART-SYNC-1).
func (e *Exchange) IsAssembling(root types.Root) bool {
	defer e.lock()()
	current := e.findAssembly(root)
	return current != nil && e.clock.Elapsed() < current.progressAt+e.config.GetDuration(syncFallbackSlots)
}

// noteDelivery restarts the timeout of a peer that was asked for a part. It returns the assembly if that lacks the part.
func (e *Exchange) noteDelivery(peer *Peer, part *types.EncodedPart) *assembly {
	defer e.lock()()
	current := e.findAssembly(part.BlockRoot)
	if current == nil || part.Index >= uint64(current.countParts()) || current.verified.Has(int(part.Index)) {
		return nil
	}
	supplier := current.links[peer]
	if supplier == nil || !supplier.requested.Has(int(part.Index)) {
		return nil
	}
	e.restartTimeout(supplier)
	return current
}

// HandlePart implements PART-VERIFY-1 and returns the block if this part completes it. It does not retain part.
// An error means that the part is invalid.
func (e *Exchange) HandlePart(peer *Peer, part *types.EncodedPart) (completed *types.Block, err error) {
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
	current.addPart(int(part.Index), part.Transfers, hashes)
	if e.noteProgress(current); current.isComplete() {
		return current.getBlock(), nil
	}
	e.requestParts(current)
	return nil, nil
}

func (e *Exchange) noteProgress(current *assembly) {
	current.progressAt, current.hasUnannouncedParts = e.clock.Elapsed(), true
	if current.isComplete() || current.progressAt >= current.nextHaveAt {
		e.announceParts(current)
	}
	e.Signal.Notify()
}

func (e *Exchange) getExpiry(current *assembly) time.Duration {
	expiry := current.acceptedAt + e.config.GetDuration(lifetimeSlots)
	if !current.isComplete() {
		return expiry
	}
	return min(expiry, max(current.progressAt, current.servedAt)+e.config.GetDuration(idleLifetimeSlots))
}

// Step does the timed work that is due, and returns the time after which to call it again.
func (e *Exchange) Step() time.Duration {
	defer e.lock()()
	now, nextAt := e.clock.Elapsed(), time.Duration(math.MaxInt64)
	maps.DeleteFunc(e.slowUntil, func(_ types.EdKey, until time.Duration) bool { return until <= now })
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

// GetUsage reports the assemblies.
func (e *Exchange) GetUsage() limits.Usage {
	defer e.lock()()
	// Besides the encoding, an assembly has each transfer's hash and the manifest's copy of its result.
	const extraTransferBytes = len(types.Root{}) + 1
	usage := limits.Usage{Name: "block_assemblies", LimitBytes: maxAssemblies * (e.config.GetMaxBlockBytes() + extraTransferBytes*int(e.config.MaxTransfersPerBlock))}
	for _, current := range e.assemblies {
		usage.Bytes += len(current.encoded) + extraTransferBytes*int(current.manifest.TransferCount)
	}
	return usage
}
