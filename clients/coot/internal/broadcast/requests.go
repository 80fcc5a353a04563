package broadcast

import (
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The values of PART-HAVE-1, PART-REQUEST-1 and PART-REQUEST-2.
const (
	maxHavesPerPeer     = 24 // Above the required 8, because a slot can have 16 previews.
	maxOutstandingParts = 8
)

// HandleHave notes a peer's parts and requests the missing ones. It retains have.
func (e *Exchange) HandleHave(peer *Peer, have *types.PartSet) {
	defer e.lock()()
	if index := slices.IndexFunc(peer.haves, func(earlier *types.PartSet) bool { return earlier.BlockRoot == have.BlockRoot }); index >= 0 {
		peer.haves[index] = have
	} else {
		peer.haves = append(peer.haves[max(0, len(peer.haves)+1-maxHavesPerPeer):], have)
	}
	if current := e.findAssembly(have.BlockRoot); current != nil {
		e.requestParts(current)
	}
}

// getAnnounced returns the parts of an assembly that the peer has announced, or nil.
func (p *Peer) getAnnounced(current *assembly) types.Bits {
	for _, have := range p.haves {
		if have.BlockRoot == current.root && have.Parts.Len() == current.countParts() {
			return have.Parts
		}
	}
	return nil
}

// source is a peer that has announced parts, during one call of requestParts.
type source struct {
	*peerProgress
	peer             *Peer
	announced        types.Bits
	outstandingCount int
	isSlow           bool
}

func (e *Exchange) listSources(current *assembly) (sources []source) {
	now := e.clock.Elapsed()
	for _, peer := range e.peers {
		if announced := peer.getAnnounced(current); announced != nil && !current.verified.Contains(announced) {
			own := current.ensurePeerProgress(peer)
			sources = append(sources, source{own, peer, announced, own.requested.Count() - own.requested.CountCommon(current.verified), now < e.slowUntil[peer.member]})
		}
	}
	e.random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return sources
}

// selectSource returns the source to ask for a part now, or nil. A peer serves a part once, so none is asked twice.
func selectSource(sources []source, partIndex int) (best *source) {
	canServe := func(candidate *source) bool {
		return candidate.announced.Has(partIndex) && !candidate.requested.Has(partIndex)
	}
	hasFastSource := slices.ContainsFunc(sources, func(candidate source) bool { return !candidate.isSlow && canServe(&candidate) })
	for index := range sources {
		candidate := &sources[index]
		if !canServe(candidate) || candidate.isSlow && hasFastSource {
			continue
		}
		if candidate.outstandingCount < maxOutstandingParts && (best == nil || candidate.outstandingCount < best.outstandingCount) {
			best = candidate
		}
	}
	return best
}

// requestParts requests each missing part that is outstanding nowhere, or overdue everywhere (PART-REQUEST-1).
func (e *Exchange) requestParts(current *assembly) {
	sources := e.listSources(current)
	if len(sources) == 0 || current.isStopped {
		return
	}
	for _, index := range e.random.Perm(current.countParts()) {
		if current.verified.Has(index) || e.isOutstanding(current.partRoots[index]) || current.requests[index].peer != nil {
			continue
		}
		if chosen := selectSource(sources, index); chosen != nil {
			e.requestPart(current, chosen, index)
		}
	}
}

// isOutstanding reports whether a preview is about to get a part, which every other assembly will then copy.
func (e *Exchange) isOutstanding(partRoot types.Root) bool {
	return slices.ContainsFunc(e.assemblies, func(other *assembly) bool {
		if !other.isPreview() || other.IsComplete() {
			return false
		}
		index := other.findPart(partRoot)
		return index >= 0 && other.requests[index].peer != nil
	})
}

func (e *Exchange) requestPart(current *assembly, chosen *source, index int) {
	if !slices.ContainsFunc(current.requests, func(request partRequest) bool { return request.peer == chosen.peer }) {
		e.restartTimeout(chosen.peerProgress)
	}
	timeoutSlots := timing.PartTimeout
	if chosen.isSlow {
		timeoutSlots = timing.SlowPeerPartTimeout
	}
	current.requests[index] = partRequest{chosen.peer, e.clock.Elapsed() + e.config.GetSegmentDuration(timeoutSlots), chosen.isSlow}
	if chosen.unsent == nil {
		chosen.unsent = types.NewBits(current.countParts())
	}
	chosen.unsent.Set(index)
	chosen.requested.Set(index)
	chosen.outstandingCount++
	chosen.peer.PartSetSignal.Notify()
	e.Signal.Notify()
}

func (e *Exchange) restartTimeout(supplier *peerProgress) {
	supplier.deadline = e.clock.Elapsed() + e.config.GetSegmentDuration(timing.DeliveryTimeout)
}

// cancelRequests makes all parts that are outstanding at a peer overdue.
func (a *assembly) cancelRequests(peer *Peer) {
	for index, request := range a.requests {
		if request.peer == peer {
			a.requests[index] = partRequest{}
		}
	}
}

func (a *assembly) getDeadline(request partRequest) time.Duration {
	if request.peer == nil {
		return math.MaxInt64
	}
	return min(request.overdueAt, a.progressByPeer[request.peer].deadline)
}

// expireRequests marks the requests that have timed out as overdue (PART-REQUEST-2) and returns the monotonic time of the next timeout.
func (e *Exchange) expireRequests(current *assembly) time.Duration {
	now, nextAt := e.clock.Elapsed(), time.Duration(math.MaxInt64)
	for index, request := range current.requests {
		switch {
		case now < current.getDeadline(request):
		case request.wasSlow:
			current.requests[index] = partRequest{}
		default:
			e.slowUntil[request.peer.member] = now + e.config.GetDuration(timing.SlowSupplier)
			current.cancelRequests(request.peer)
		}
	}
	e.requestParts(current)
	for _, request := range current.requests {
		nextAt = min(nextAt, current.getDeadline(request))
	}
	return nextAt
}
