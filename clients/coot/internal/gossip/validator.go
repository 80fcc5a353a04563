// Package gossip implements the validation and aggregation rules of gossip.md, and holds what was accepted.
// It has no network of its own: a Host carries its messages.
package gossip

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The names of the global topics.
const (
	TopicBlock         = "block"
	TopicManifest      = "manifest"
	TopicAggregate     = "aggregate"
	TopicRoute         = "route"
	TopicOperation     = "operation"
	TopicBlockEvidence = "block_evidence"
	TopicVoteEvidence  = "vote_evidence"
	voteTopicPrefix    = "vote_"
)

// maxMessageAgeSlots is the age past which blocks, votes and aggregates are ignored and forgotten.
const maxMessageAgeSlots = 32

// ListGlobalTopics returns the topics that every ready node subscribes to.
func ListGlobalTopics() []string {
	return []string{TopicBlock, TopicManifest, TopicAggregate, TopicRoute, TopicOperation, TopicBlockEvidence, TopicVoteEvidence}
}

// ListTopics returns the topics of a node that subscribes to subnets, and none if that is nil (GOSSIP-3).
func ListTopics(subnets map[uint64]bool) (names []string) {
	if subnets != nil {
		names = ListGlobalTopics()
	}
	for _, subnet := range slices.Sorted(maps.Keys(subnets)) {
		names = append(names, GetVoteTopic(subnet))
	}
	return names
}

// GetVoteTopic returns the name of a subnet's topic.
func GetVoteTopic(subnet uint64) string { return fmt.Sprint(voteTopicPrefix, subnet) }

// Verdict says what to do with a message.
type Verdict uint8

// The zero value rejects.
const (
	Reject Verdict = iota
	Ignore
	Accept
)

func (v Verdict) String() string { return [...]string{"reject", "ignore", "accept"}[v] }

// Result is the outcome of a validation.
type Result struct {
	Verdict Verdict
	// Cause is nil for an accepted message.
	Cause error
	// Effect, if not nil, may block. The caller runs it after it has passed on the verdict.
	Effect func()
	// MissingParent is set for a block whose sender's chain should be fetched (SYNC-HOLD-1).
	MissingParent *types.Root
}

func reject(cause error) Result { return Result{Verdict: Reject, Cause: cause} }
func ignore(cause error) Result { return Result{Verdict: Ignore, Cause: cause} }

// Host is what the validator needs from the node. It is called without any of the validator's locks.
type Host interface {
	// VerifyBatched reports whether all items verify. It may wait for other items to verify with them.
	VerifyBatched(items []bls.Item) bool
	// WaitForImport returns once a running assembly or import of the block has ended, or after a timeout.
	WaitForImport(root types.Root)
	// ImportBlock is called at acceptance and returns the function that imports the block.
	ImportBlock(block *types.Block) func()
	// AssembleBlock is called at the acceptance of a manifest, whose block has that root.
	AssembleBlock(root types.Root, manifest *types.BlockManifest)
	// Submit validates and publishes a message that this node has made.
	Submit(topic string, data []byte)
	// HandleVote is called for each accepted vote. isFirstCounted marks the start of a candidate (AGG-2).
	HandleVote(vote *types.SignedVote, isFirstCounted bool)
	// HandleRoute is called when the routes have changed.
	HandleRoute()
}

// Validator is safe for concurrent use. It verifies signatures outside its lock, and then repeats the checks that depend on its pools.
type Validator struct {
	chain *chain.Chain
	clock clock.Clock
	host  Host

	mutex      sync.Mutex
	subnets    map[uint64]bool
	blocks     map[uint64][]acceptedBlock
	votes      map[uint64]*slotVotes
	routes     map[uint64][]*heldRoute
	operations operationPool
	evidence   []heldEvidence
}

// NewValidator returns a validator that aggregates no subnet.
func NewValidator(blockChain *chain.Chain, timeSource clock.Clock, host Host) *Validator {
	return &Validator{
		chain: blockChain, clock: timeSource, host: host,
		blocks: map[uint64][]acceptedBlock{}, votes: map[uint64]*slotVotes{}, routes: map[uint64][]*heldRoute{},
	}
}

func (v *Validator) lock() (unlock func()) {
	v.mutex.Lock()
	return v.mutex.Unlock
}

func validateDecoded[T any](data []byte, validate func(*T) Result) Result {
	message, err := types.Decode[T](data)
	if err != nil {
		return reject(err) // GOSSIP-4
	}
	return validate(message)
}

// Validate applies the checks of the topic with that name.
func (v *Validator) Validate(topic string, data []byte) Result {
	switch topic {
	case TopicBlock:
		signed, err := types.ViewBlock(data)
		if err != nil {
			return reject(err) // GOSSIP-4
		}
		return v.validateBlock(signed, func() *types.Block { return types.NewBlock(signed, data) })
	case TopicManifest:
		return validateDecoded(data, v.validateManifest)
	case TopicAggregate:
		return validateDecoded(data, v.validateAggregate)
	case TopicRoute:
		return validateDecoded(data, v.ValidateRoute)
	case TopicOperation:
		return validateDecoded(data, v.validateOperation)
	case TopicBlockEvidence:
		return validateDecoded(data, v.validateBlockEvidence)
	case TopicVoteEvidence:
		return validateDecoded(data, v.validateVoteEvidence)
	}
	subnet, err := strconv.ParseUint(strings.TrimPrefix(topic, voteTopicPrefix), 10, 64)
	if err != nil {
		return ignore(types.Reject("GOSSIP-3", "unknown_topic", "topic=%q", topic))
	}
	return validateDecoded(data, func(vote *types.SignedVote) Result { return v.validateVote(vote, subnet) })
}

// checkSlot implements the first two rules of blocks, votes and aggregates.
func (v *Validator) checkSlot(rulePrefix string, slot uint64) error {
	now := v.clock.Now()
	if v.chain.Network.IsFuture(slot, now) {
		return types.Reject(rulePrefix+"-1", "future_slot", "slot=%d is in the future", slot)
	}
	if v.chain.Network.IsOlderThan(slot, maxMessageAgeSlots, now) {
		return types.Reject(rulePrefix+"-2", "old_slot", "slot=%d is more than %d slots old", slot, maxMessageAgeSlots)
	}
	return nil
}

// getNonNegativeSlot returns max(clock_slot, 0).
func (v *Validator) getNonNegativeSlot() uint64 {
	return uint64(max(v.chain.Network.GetSlotAt(v.clock.Now()), 0))
}

// Expire forgets what the clock or the chain has made obsolete. Call it in each slot and on each change of the chain.
func (v *Validator) Expire() {
	defer v.lock()()
	isOutside := func(slot uint64) bool { return v.checkSlot("GOSSIP", slot) != nil }
	maps.DeleteFunc(v.blocks, func(slot uint64, _ []acceptedBlock) bool { return isOutside(slot) })
	maps.DeleteFunc(v.votes, func(slot uint64, _ *slotVotes) bool { return isOutside(slot) })
	maps.DeleteFunc(v.routes, func(slot uint64, _ []*heldRoute) bool { return v.checkRouteSlot(slot) != nil })
	view := v.chain.GetView()
	v.operations.expire(view, v.getNonNegativeSlot()+1)
	v.expireEvidence(view)
}

// GetUsage reports the pools. Their limits follow the number of groups and members, never finality.
func (v *Validator) GetUsage() []limits.Usage {
	defer v.lock()()
	head := v.chain.GetView().HeadState
	const slotCount = maxMessageAgeSlots + 6 // The clock tolerance is up to 5 slots.
	groupCount := len(head.Groups)
	var blockCount, voteCount, aggregateCount, routeCount int
	for _, accepted := range v.blocks {
		blockCount += len(accepted)
	}
	for _, votes := range v.votes {
		voteCount += votes.voteCount
		for _, data := range votes.byData {
			aggregateCount += 3 * len(data.subnets)
		}
	}
	for _, routes := range v.routes {
		routeCount += len(routes)
	}
	return []limits.Usage{
		limits.CountUsage("gossip_blocks", blockCount, slotCount*4*committeesPerSlot, 336),
		limits.CountUsage("votes", voteCount, slotCount*2*groupCount, 288),
		limits.CountUsage("aggregates", aggregateCount, slotCount*3*(groupCount+(maxUnattachedData+2)*int(v.chain.Network.VoteSubnetCount)), 464+groupCount/4),
		limits.CountUsage("routes", routeCount, (maxRouteLeadSlots+1)*maxRouteGroupsPerSlot, 768),
		v.operations.getUsage(len(head.Members)),
		limits.CountUsage("evidence", len(v.evidence), groupCount, 640),
	}
}
