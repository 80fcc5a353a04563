// Package grid is the executable form of the rounds of spec/grid.md: frame checks, flushes,
// collection and bans, for a node that collects in every slot. It leaves out whom a node links
// to and sends to, which is partly random. It forgets no vote, and so suits only short runs.
package grid

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Results is what a node has produced since the last call of TakeResults.
type Results struct {
	// Certificates are for step 4 of GRID-CERT-1.
	Certificates []types.Certificate
	// Sums are the answers to sum requests.
	Sums []types.MemberSum
}

type linkAndSlot struct {
	link int
	slot uint64
}

// Node holds the rounds of one node. It is not safe for concurrent use.
type Node struct {
	consensus.Chain
	member       uint64
	linkMembers  []uint64
	segmentLimit uint64
	nowMs        int64
	knownSets    map[types.Root]types.Sets
	namedData    map[linkAndSlot][]types.VoteData
	// deferred holds the frames that precede their sets or their slot, in order of arrival.
	deferred   []frame
	rounds     []*round
	isBanned   map[int]bool
	isOffender map[uint64]bool
	results    Results
}

// NewNode returns a node of member at the start of slot 0. Link i is to a node of linkMembers[i]. segmentLimit is the head's.
func NewNode(chain consensus.Chain, member uint64, linkMembers []uint64, segmentLimit uint64) *Node {
	return &Node{
		Chain: chain, member: member, linkMembers: linkMembers, segmentLimit: segmentLimit, nowMs: chain.Config.SlotStartMs(0),
		knownSets: map[types.Root]types.Sets{}, namedData: map[linkAndSlot][]types.VoteData{},
		isBanned: map[int]bool{}, isOffender: map[uint64]bool{},
	}
}

func (n *Node) getClockSlot() uint64 { return uint64(n.Config.SlotAt(n.nowMs)) }

func (n *Node) isExpired(data types.VoteData) bool {
	return data.GetBlockPosition().GetSlot()+types.MaxCertificateAge < n.getClockSlot()
}

// SetClock advances the clock to nowMs and runs what is then due.
func (n *Node) SetClock(nowMs int64) {
	n.nowMs = nowMs
	n.rounds = slices.DeleteFunc(n.rounds, func(r *round) bool { return n.isExpired(r.data) })
	n.retryDeferred()
}

// AddSets makes sets known.
func (n *Node) AddSets(sets types.Sets) {
	n.knownSets[ssz.HashTreeRoot(&sets)] = sets
	n.retryDeferred()
}

func (n *Node) retryDeferred() {
	frames := n.deferred
	n.deferred = nil
	for _, f := range frames {
		if !n.isBanned[f.link] && !n.isExpired(f.data) {
			n.processFrame(f)
		}
	}
	n.flushDueRounds()
}

// TakeResults returns and clears the results.
func (n *Node) TakeResults() Results {
	results := n.results
	n.results = Results{}
	return results
}

// GetBannedLinks returns the indices of the banned links, ascending.
func (n *Node) GetBannedLinks() []int { return slices.Sorted(maps.Keys(n.isBanned)) }

// GetOffenders returns the groups against which the node has evidence, ascending.
func (n *Node) GetOffenders() []uint64 { return slices.Sorted(maps.Keys(n.isOffender)) }

// banLink also drops what the link sent and the node has not verified (GRID-BAN-1).
func (n *Node) banLink(link int) {
	n.isBanned[link] = true
	for _, r := range n.rounds {
		r.terms = slices.DeleteFunc(r.terms, func(t *term) bool { return t.link == link && !t.isVerified })
	}
}
