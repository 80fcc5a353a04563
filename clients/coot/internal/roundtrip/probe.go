package roundtrip

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxProbes are kept, so that an answer counts although further segments have been built.
	maxProbes = 8
	// baseProbeTimeout is added to twice the time until half of the links have answered.
	baseProbeTimeout = 50 * time.Millisecond
)

// probe is one ping on all foreign links. Its times are monotonic.
type probe struct {
	root             types.Root
	sequence, serial uint64
	sentAt           time.Duration
	links            []grid.Origin
	hasAnswered      map[types.EdKey]bool
	// timeout is zero until half of links have answered.
	timeout time.Duration
	// repair is set from the push until the timeout is known.
	repair *Repair
}

// linkAnswer is a link's answer to the latest probe that it has answered.
type linkAnswer struct {
	serial    uint64
	roundTrip time.Duration
}

// Prober finds the links that are alive and near for a builder's pushes (SEGMENT-PROBE-1). It is safe for concurrent use.
type Prober struct {
	// Answered is notified of each answer.
	Answered limits.Broadcast
	clock    clock.Clock

	mutex      sync.Mutex
	random     *rand.Rand
	probeCount uint64
	probes     []*probe
	answers    map[types.EdKey]linkAnswer
}

// Repair is a pushed segment whose receivers have yet to be compared with its probe's answers.
type Repair struct {
	Encoded []byte
	// DueAt is the monotonic end of the probe's timeout, and EndsAt that of a second one.
	DueAt, EndsAt time.Duration

	probe     *probe
	receivers []grid.Origin
	isServed  map[uint64]bool
}

// NewProber takes ownership of random.
func NewProber(timeSource clock.Clock, random *rand.Rand) *Prober {
	return &Prober{clock: timeSource, random: random, answers: map[types.EdKey]linkAnswer{}}
}

func (p *Prober) lock() (unlock func()) {
	p.mutex.Lock()
	return p.mutex.Unlock
}

// StartProbe returns the ping to send on the foreign links for the segment with that root. It retains links.
func (p *Prober) StartProbe(root types.Root, links []grid.Origin) *types.Ping {
	defer p.lock()()
	p.probeCount++
	started := &probe{root: root, sequence: p.random.Uint64(), serial: p.probeCount, sentAt: p.clock.Elapsed(), links: links, hasAnswered: map[types.EdKey]bool{}}
	p.probes = append(slices.Delete(p.probes, 0, max(0, len(p.probes)+1-maxProbes)), started)
	return &types.Ping{Sequence: started.sequence}
}

// HandleAnswer ignores an answer that matches no probe. It returns a repair that must now be run, or nil.
func (p *Prober) HandleAnswer(link grid.Origin, answer *types.Ping) *Repair {
	defer p.lock()()
	index := slices.IndexFunc(p.probes, func(sent *probe) bool { return sent.sequence == answer.Sequence })
	if index < 0 || p.probes[index].hasAnswered[link.Key] || !slices.Contains(p.probes[index].links, link) {
		return nil
	}
	defer p.Answered.Notify()
	answered := p.probes[index]
	roundTrip := p.clock.Elapsed() - answered.sentAt
	answered.hasAnswered[link.Key] = true
	if answered.serial > p.answers[link.Key].serial {
		p.answers[link.Key] = linkAnswer{answered.serial, roundTrip}
	}
	if answered.timeout == 0 && 2*len(answered.hasAnswered) >= len(answered.links) {
		answered.timeout = baseProbeTimeout + 2*roundTrip
	}
	return answered.takeRepair()
}

func (b *probe) takeRepair() *Repair {
	repair := b.repair
	if repair == nil || b.timeout == 0 {
		return nil
	}
	b.repair, repair.DueAt, repair.EndsAt = nil, b.sentAt+b.timeout, b.sentAt+2*b.timeout
	return repair
}

// NotePush is called with a pushed segment and its receivers. It returns a repair that must now be run, or nil.
func (p *Prober) NotePush(root types.Root, encoded []byte, receivers []grid.Origin) *Repair {
	defer p.lock()()
	for _, sent := range slices.Backward(p.probes) {
		if sent.root == root {
			sent.root, sent.repair = types.Root{}, &Repair{Encoded: encoded, probe: sent, receivers: receivers, isServed: map[uint64]bool{}}
			return sent.takeRepair()
		}
	}
	return nil
}

// RemoveLink forgets a closed link.
func (p *Prober) RemoveLink(key types.EdKey) {
	defer p.lock()()
	delete(p.answers, key)
}

// SortLinks returns links by the latest probe that each has answered and then by its round trip. Equals keep their order.
func (p *Prober) SortLinks(links []grid.Origin) []grid.Origin {
	defer p.lock()()
	return slices.SortedStableFunc(slices.Values(links), func(left, right grid.Origin) int {
		first, second := p.answers[left.Key], p.answers[right.Key]
		return cmp.Or(cmp.Compare(second.serial, first.serial), cmp.Compare(first.roundTrip, second.roundTrip))
	})
}

// TakeReceivers returns the first link that has answered of each member whose receivers have not, and no member twice.
// isComplete says that no member is left.
func (p *Prober) TakeReceivers(repair *Repair) (added []grid.Origin, isComplete bool) {
	links := p.SortLinks(repair.probe.links)
	defer p.lock()()
	for _, link := range repair.receivers {
		if repair.probe.hasAnswered[link.Key] {
			repair.isServed[link.Member] = true
		}
	}
	for _, link := range links {
		if repair.probe.hasAnswered[link.Key] && !repair.isServed[link.Member] {
			added, repair.isServed[link.Member] = append(added, link), true
		}
	}
	return added, !slices.ContainsFunc(links, func(link grid.Origin) bool { return !repair.isServed[link.Member] })
}
