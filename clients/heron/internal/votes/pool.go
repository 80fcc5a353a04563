// Package votes validates votes and aggregates, and aggregates them (gossip.md). It performs no I/O.
package votes

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxUnattachedData is the limit of GOSSIP-AGGREGATE-5.
	maxUnattachedData = 4
	// retainedSlotCount covers the slots from clock_slot - 32 to clock_slot + 1.
	retainedSlotCount = types.MaxCertificateAge + 2
)

// VerifyFunc returns the result of each check. It may block to collect a batch.
type VerifyFunc func(checks []bls.Check) []bool

// Options configures a Pool.
type Options struct {
	Chain *chain.Chain
	// IsAggregator makes counted votes form candidates (AGG-2).
	IsAggregator bool
}

// Pool holds the votes and aggregates of the last 32 slots. It is safe for concurrent use.
type Pool struct {
	Options
	config *types.Config

	mutex sync.Mutex
	slots map[uint64]*slotVotes
	// timers lists the candidates whose timer runs, in the order in which they started.
	timers []*subnetVotes
}

type slotVotes struct {
	// accepted holds at most two votes for each group.
	accepted map[uint64][]types.SignedVote
	data     map[types.VoteData]*dataVotes
	// kept lists, for each subnet, the data with an accepted aggregate, in the order kept.
	kept map[uint64][]*subnetVotes
	// ownGroups holds the groups that voted through this node.
	ownGroups map[uint64]bool
	// countedGroups lists, for each subnet, the groups whose vote is in a candidate.
	countedGroups map[uint64][]uint64
}

type dataVotes struct {
	data      types.VoteData
	committee *state.Committee
	subnets   map[uint64]*subnetVotes
}

type subnetVotes struct {
	*dataVotes
	subnet uint64
	// best holds the accepted aggregate that is heaviest in each measure.
	best      [2]*tally
	candidate *tally
	// byPrecedence lists the subnet's committee indices, once there is a candidate.
	byPrecedence []int
	timerStart   time.Duration
}

// NewPool returns an empty pool.
func NewPool(options Options) *Pool {
	return &Pool{Options: options, config: &options.Chain.Rules.Config, slots: map[uint64]*slotVotes{}}
}

// GetSubnet returns the subnet of a member's nodes and groups (GOSSIP-3).
func GetSubnet(config *types.Config, member uint64) uint64 { return member % config.VoteSubnetCount }

// checkData implements checks 1 to 3 of both topics; ruleName is "GOSSIP-VOTE" or "GOSSIP-AGGREGATE".
func (p *Pool) checkData(ruleName string, data *types.VoteData) (*state.Committee, error) {
	clockSlot := p.Chain.GetClockSlot()
	if p.config.IsFuture(data.Slot, p.Chain.Clock.NowMs()) {
		return nil, rule.NewError(ruleName+"-1", rule.CodeFutureSlot, "slot=%d, expected at most clock_slot=%d", data.Slot, clockSlot)
	}
	if types.IsOlder(data.Slot, clockSlot, types.MaxCertificateAge) {
		return nil, rule.NewError(ruleName+"-2", rule.CodeOldSlot, "slot=%d, expected at least %d", data.Slot, clockSlot-types.MaxCertificateAge)
	}
	committee := p.Chain.States.FindCommittee(data.SetsRoot)
	if committee == nil {
		return nil, rule.NewError(ruleName+"-3", rule.CodeUnknownSets, "sets_root=%s is unknown", data.SetsRoot)
	}
	return committee, nil
}

// getSlot returns a slot's votes. Creating one drops those outside the window, also after a clock step.
func (p *Pool) getSlot(slot uint64) *slotVotes {
	if p.slots[slot] == nil {
		clockSlot := p.Chain.GetClockSlot()
		for other := range p.slots {
			if types.IsOlder(other, clockSlot, types.MaxCertificateAge) || int64(other) > clockSlot+retainedSlotCount {
				delete(p.slots, other)
			}
		}
		p.slots[slot] = &slotVotes{
			accepted: map[uint64][]types.SignedVote{}, data: map[types.VoteData]*dataVotes{},
			kept: map[uint64][]*subnetVotes{}, ownGroups: map[uint64]bool{}, countedGroups: map[uint64][]uint64{},
		}
	}
	return p.slots[slot]
}

func (s *slotVotes) findSubnet(data *types.VoteData, subnet uint64) *subnetVotes {
	if votes := s.data[*data]; votes != nil {
		return votes.subnets[subnet]
	}
	return nil
}

func (s *slotVotes) getSubnet(data *types.VoteData, committee *state.Committee, subnet uint64) *subnetVotes {
	votes := s.data[*data]
	if votes == nil {
		votes = &dataVotes{data: *data, committee: committee, subnets: map[uint64]*subnetVotes{}}
		s.data[*data] = votes
	}
	if votes.subnets[subnet] == nil {
		votes.subnets[subnet] = &subnetVotes{dataVotes: votes, subnet: subnet}
	}
	return votes.subnets[subnet]
}

func (s *slotVotes) checkNewVote(vote *types.SignedVote) error {
	accepted := s.accepted[vote.GroupID]
	if len(accepted) == 2 || len(accepted) == 1 && accepted[0].Vote == vote.Vote {
		return rule.NewError("GOSSIP-VOTE-5", rule.CodeDuplicate, "group=%d already has %d votes in slot=%d", vote.GroupID, len(accepted), vote.Vote.Data.Slot)
	}
	return nil
}

// AddVote implements GOSSIP-VOTE-1 to GOSSIP-VOTE-6 and counts the vote. It returns evidence if
// this is the group's second vote.
func (p *Pool) AddVote(vote *types.SignedVote, subnet uint64, verify VerifyFunc) (*types.VoteEvidence, error) {
	data := &vote.Vote.Data
	committee, err := p.checkData("GOSSIP-VOTE", data)
	if err != nil {
		return nil, err
	}
	index, isFound := committee.FindGroup(vote.GroupID)
	if !isFound || GetSubnet(p.config, committee.Entries[index].Member) != subnet {
		return nil, rule.Reject(rule.NewError("GOSSIP-VOTE-4", rule.CodeWrongSubnet, "group=%d is not in the committee of subnet=%d", vote.GroupID, subnet))
	}
	p.mutex.Lock()
	err = p.getSlot(data.Slot).checkNewVote(vote)
	p.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	check := bls.Check{Message: p.Chain.Rules.ComputeVoteMessage(data, vote.Vote.Commit), Key: committee.GetKey(index), Signature: bls.ParseSignature(&vote.Signature)}
	if !verify([]bls.Check{check})[0] {
		return nil, rule.Reject(rule.NewError("GOSSIP-VOTE-6", rule.CodeBadVoteSignature, "the vote of group=%d in slot=%d does not verify", vote.GroupID, data.Slot))
	}
	evidence, combined, err := p.acceptVote(vote, committee, index, check.Signature)
	p.holdCombined(data, committee, combined)
	return evidence, err
}

func (p *Pool) acceptVote(vote *types.SignedVote, committee *state.Committee, index int, signature *bls.Signature) (*types.VoteEvidence, *tally, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := p.getSlot(vote.Vote.Data.Slot)
	if err := slot.checkNewVote(vote); err != nil {
		return nil, nil, err
	}
	accepted := append(slot.accepted[vote.GroupID], *vote)
	slot.accepted[vote.GroupID] = accepted
	if len(accepted) == 2 {
		return &types.VoteEvidence{First: accepted[0], Second: *vote}, nil, nil
	}
	if !p.IsAggregator {
		return nil, nil, nil
	}
	entry := &committee.Entries[index]
	votes := slot.getSubnet(&vote.Vote.Data, committee, GetSubnet(p.config, entry.Member))
	if votes.candidate == nil {
		votes.candidate, votes.byPrecedence = newTally(committee), p.listByPrecedence(committee, votes.subnet, votes.data.Slot)
	}
	slot.countedGroups[votes.subnet] = append(slot.countedGroups[votes.subnet], vote.GroupID)
	votes.candidate.addVote(index, entry.Stake, vote.Vote.Commit, signature)
	if !slices.Contains(p.timers, votes) && p.isCandidateImproving(votes) {
		votes.timerStart, p.timers = p.Chain.Clock.Monotonic(), append(p.timers, votes)
	}
	return nil, votes.combine(), nil
}

// GetUsage estimates the pool's memory.
func (p *Pool) GetUsage() bounded.Usage {
	const voteBytes = 512
	groupCount := len(p.Chain.GetView().HeadState.Committee.Entries)
	aggregateBytes := 2 * (640 + groupCount/4)
	usage := bounded.Usage{
		Name:       "votes",
		LimitBytes: retainedSlotCount * (groupCount*(2*voteBytes+aggregateBytes) + int(p.config.VoteSubnetCount)*2*maxUnattachedData*aggregateBytes),
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, slot := range p.slots {
		usage.Bytes += len(slot.accepted) * voteBytes
		for _, votes := range slot.data {
			usage.Bytes += len(votes.subnets) * aggregateBytes
		}
	}
	return usage
}
