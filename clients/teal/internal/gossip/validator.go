// Package gossip implements the validation rules of gossip.md, the pools behind them, and vote
// aggregation. It performs no I/O and reads no clock. A Validator is not safe for concurrent use.
package gossip

import (
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Names of the global topics.
const (
	TopicBlock         = "block"
	TopicManifest      = "manifest"
	TopicAggregate     = "aggregate"
	TopicRoute         = "route"
	TopicOperation     = "operation"
	TopicBlockEvidence = "block_evidence"
	TopicVoteEvidence  = "vote_evidence"
)

const (
	voteTopicPrefix = "vote_"
	maxAgeSlots     = 32
)

// GetGlobalTopics returns the topics that every ready node subscribes to.
func GetGlobalTopics() []string {
	return []string{TopicBlock, TopicManifest, TopicAggregate, TopicRoute, TopicOperation, TopicBlockEvidence, TopicVoteEvidence}
}

// GetVoteTopic returns the name of a subnet's topic.
func GetVoteTopic(subnet uint64) string { return voteTopicPrefix + strconv.FormatUint(subnet, 10) }

// ParseVoteTopic returns the subnet of a vote topic.
func ParseVoteTopic(topic string) (subnet uint64, isVoteTopic bool) {
	number, hasPrefix := strings.CutPrefix(topic, voteTopicPrefix)
	subnet, err := strconv.ParseUint(number, 10, 64)
	return subnet, hasPrefix && err == nil
}

// ignored marks a RuleError whose message is dropped without a penalty.
type ignored struct{ error }

func (i ignored) Unwrap() error { return i.error }

// Ignore returns a RuleError that means "ignore".
func Ignore(rule string, code types.Code, format string, arguments ...any) error {
	return ignored{types.Reject(rule, code, format, arguments...)}
}

// IsIgnored reports whether a validation error means "ignore" rather than "reject".
func IsIgnored(err error) bool {
	_, found := errors.AsType[ignored](err)
	return found
}

// SubnetVote is a vote with the subnet of the topic on which it arrived.
type SubnetVote struct {
	Subnet uint64
	*types.SignedVote
}

// Decode implements GOSSIP-4. It returns the message in the form that Validate takes.
func Decode(topic string, data []byte) (any, error) {
	switch topic {
	case TopicBlock:
		return types.Decode[types.SignedBlock](data)
	case TopicManifest:
		return types.Decode[types.BlockManifest](data)
	case TopicAggregate:
		return types.Decode[wire.SubnetAggregate](data)
	case TopicRoute:
		return types.Decode[wire.SignedRoute](data)
	case TopicOperation:
		return types.Decode[types.SignedOperation](data)
	case TopicBlockEvidence:
		return types.Decode[types.BlockEvidence](data)
	case TopicVoteEvidence:
		return types.Decode[types.VoteEvidence](data)
	}
	subnet, isVoteTopic := ParseVoteTopic(topic)
	if !isVoteTopic {
		return nil, types.Reject("GOSSIP-4", types.CodeMalformed, "topic=%q does not exist", topic)
	}
	vote, err := types.Decode[types.SignedVote](data)
	return SubnetVote{subnet, vote}, err
}

// Publication is a message that the node must publish.
type Publication struct {
	Topic   string
	Message any
}

// groupSlot identifies what one group may sign once.
type groupSlot struct{ groupID, slot uint64 }

// Validator holds the accepted messages of the last 32 slots.
type Validator struct {
	chain    *chain.Chain
	verifier *committee.Verifier

	headers    map[groupSlot][]acceptedHeader
	votes      map[groupSlot][]types.SignedVote
	slots      map[uint64]*slotVotes
	routes     map[groupSlot]*heldRoute
	operations []*heldOperation
	evidence   map[uint64]any // From an offender to its *BlockEvidence or *VoteEvidence.
	discovered []Publication

	// Aggregation is nil for a node that does not aggregate.
	Aggregation *AggregationPolicy
}

// NewValidator returns a validator with empty pools.
func NewValidator(tree *chain.Chain) *Validator {
	return &Validator{
		chain: tree, verifier: tree.Verifier, headers: map[groupSlot][]acceptedHeader{}, votes: map[groupSlot][]types.SignedVote{},
		slots: map[uint64]*slotVotes{}, routes: map[groupSlot]*heldRoute{}, evidence: map[uint64]any{},
	}
}

// Validate checks a decoded message and records it if it is accepted. The error is nil for accept,
// a RuleError for ignore or reject, and otherwise fatal. The caller imports an accepted block.
func (v *Validator) Validate(message any, nowMs int64) error {
	switch typed := message.(type) {
	case *types.SignedBlock:
		return v.validateBlock(TopicBlock, typed, nowMs)
	case *types.BlockManifest:
		return v.validateManifest(typed, nowMs)
	case SubnetVote:
		return v.validateVote(typed, nowMs)
	case *wire.SubnetAggregate:
		return v.validateAggregate(typed, nowMs)
	case *wire.SignedRoute:
		return v.ValidateRoute(typed, true, nowMs)
	case *types.SignedOperation:
		return v.validateOperation(typed, nowMs)
	case *types.BlockEvidence, *types.VoteEvidence:
		return v.validateEvidence(typed)
	}
	return fmt.Errorf("validate gossip: message has type %T, expected a result of Decode", message)
}

// GetClaims returns the signatures that Validate would verify for a vote, an aggregate or evidence,
// so that the caller can verify many messages in one batch first.
func (v *Validator) GetClaims(message any, nowMs int64) (claims []committee.Claim) {
	switch typed := message.(type) {
	case SubnetVote:
		if voters, index, err := v.checkVote(typed, nowMs); err == nil {
			key := v.verifier.GetKey(&voters.Entries[index].PublicKey)
			claims = append(claims, committee.Claim{Key: key, SigningRoot: v.verifier.VoteDomain.ComputeSigningRoot(&typed.Vote), Signature: &typed.Signature})
		}
	case *wire.SubnetAggregate:
		if voters, _, err := v.checkAggregate(typed, nowMs); err == nil {
			claims = v.getCertificateClaims(voters, &typed.Certificate)
		}
	case *types.BlockEvidence, *types.VoteEvidence:
		if conflict, err := v.checkEvidence(typed); err == nil {
			claims = conflict.GetClaims(v.chain.GetHeadState().Core.Groups)
		}
	}
	return claims
}

// TakeDiscoveredEvidence returns the evidence found since the previous call. It is not yet validated.
func (v *Validator) TakeDiscoveredEvidence() []Publication {
	discovered := v.discovered
	v.discovered = nil
	return discovered
}

// Expire drops what the clock, the head or finality has made obsolete.
func (v *Validator) Expire(nowMs int64) {
	isOld := func(slot uint64) bool { return v.verifier.IsOlderThan(slot, maxAgeSlots, nowMs) }
	maps.DeleteFunc(v.headers, func(key groupSlot, _ []acceptedHeader) bool { return isOld(key.slot) })
	maps.DeleteFunc(v.votes, func(key groupSlot, _ []types.SignedVote) bool { return isOld(key.slot) })
	maps.DeleteFunc(v.slots, func(slot uint64, _ *slotVotes) bool { return isOld(slot) })
	maps.DeleteFunc(v.routes, func(key groupSlot, _ *heldRoute) bool { return v.verifier.IsOlderThan(key.slot, 0, nowMs) })
	groups := v.chain.GetFinalizedState().Core.Groups
	maps.DeleteFunc(v.evidence, func(offender uint64, _ any) bool {
		return offender < uint64(len(groups)) && groups[offender].IsConvicted
	})
	v.ExpireOperations(nowMs)
	v.chain.ExpireCertificates(nowMs)
}

// MeasureVotes returns the approximate bytes of the held votes and aggregates, and their limit for
// the head's committee.
func (v *Validator) MeasureVotes() (size, limit int) {
	const voteBytes, tallyBytes = 320, 3072
	size = len(v.votes) * voteBytes
	for _, current := range v.slots {
		size += len(current.tallies) * tallyBytes
	}
	groupCount := len(v.chain.GetHeadState().GetCommittee().Entries)
	return size, (maxAgeSlots + 2) * (groupCount*(2*voteBytes+tallyBytes) + int(v.verifier.VoteSubnetCount)*(maxUnattached+2)*tallyBytes)
}

// checkVoteData implements the first three checks of votes and of aggregates.
func (v *Validator) checkVoteData(rulePrefix string, data *types.VoteData, nowMs int64) (*committee.Committee, error) {
	voters := v.chain.GetCommittee(data.SetsRoot)
	switch {
	case v.verifier.IsFuture(data.Slot, nowMs):
		return nil, Ignore(rulePrefix+"-1", types.CodeFutureSlot, "slot=%d is in the future", data.Slot)
	case v.verifier.IsOlderThan(data.Slot, maxAgeSlots, nowMs):
		return nil, Ignore(rulePrefix+"-2", types.CodeOldSlot, "slot=%d is more than %d slots old", data.Slot, maxAgeSlots)
	case voters == nil:
		return nil, Ignore(rulePrefix+"-3", types.CodeUnknownSets, "sets_root=%#x is unknown", data.SetsRoot)
	}
	return voters, nil
}

// getNextSlot returns max(clock_slot, 0) + 1.
func (v *Validator) getNextSlot(nowMs int64) uint64 {
	return uint64(max(v.verifier.GetSlotAt(nowMs), 0)) + 1
}
