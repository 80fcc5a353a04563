// Package gossip validates gossip messages and holds what they carry (gossip.md). It performs no I/O.
//
// Validation returns nil to accept, an error with rule.ErrReject to reject, and any other error to ignore.
package gossip

import (
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/votes"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Topic names (GOSSIP-3).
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

// ListGlobalTopics returns the topics to which every ready node subscribes.
func ListGlobalTopics() []string {
	return []string{TopicBlock, TopicManifest, TopicAggregate, TopicRoute, TopicOperation, TopicBlockEvidence, TopicVoteEvidence}
}

// GetVoteTopic returns the name of a subnet's topic.
func GetVoteTopic(subnet uint64) string { return voteTopicPrefix + strconv.FormatUint(subnet, 10) }

// ParseVoteTopic reverses GetVoteTopic.
func ParseVoteTopic(topic string) (subnet uint64, isVoteTopic bool) {
	digits, hasPrefix := strings.CutPrefix(topic, voteTopicPrefix)
	subnet, err := strconv.ParseUint(digits, 10, 64)
	return subnet, hasPrefix && err == nil
}

// Message is a validated message. The caller acts on the fields that are set.
type Message struct {
	// Block is set for a block that decodes, whatever the verdict. With Manifest, it is that manifest's stub.
	Block *types.Block
	// Manifest is set for a manifest that passes GOSSIP-MANIFEST-1, whatever the verdict.
	Manifest *types.BlockManifest
	// Vote is set for a vote that decodes, whatever the verdict.
	Vote *types.SignedVote
	// EvidenceTopic and Evidence are set if the message completed evidence, which the node publishes.
	EvidenceTopic string
	Evidence      []byte
}

// Validator is safe for concurrent use.
type Validator struct {
	Chain      *chain.Chain
	Votes      *votes.Pool
	Blocks     *BlockFilter
	Routes     *RouteTable
	Operations *OperationPool
	Evidence   *EvidencePool
}

// NewValidator returns a validator that holds nothing.
func NewValidator(votePool *votes.Pool) *Validator {
	c := votePool.Chain
	return &Validator{
		Chain: c, Votes: votePool,
		Blocks:     &BlockFilter{chain: c, accepted: map[uint64][]acceptedHeader{}},
		Routes:     &RouteTable{chain: c, routes: map[routeKey]*acceptedRoute{}},
		Operations: &OperationPool{chain: c, held: map[uint64][]*heldOperation{}, submitted: map[uint64][]*heldOperation{}},
		Evidence:   &EvidencePool{chain: c, held: map[uint64]heldEvidence{}},
	}
}

// decodeThen implements GOSSIP-4.
func decodeThen[T any](data []byte, validate func(*T) error) error {
	value, err := ssz.Decode[T](data)
	if err != nil {
		return rule.Reject(err)
	}
	return validate(value)
}

// Validate checks a message and applies its effects, except that the caller imports an accepted
// block or assembles an accepted manifest. verify checks the signatures of votes and aggregates.
func (v *Validator) Validate(topic string, data []byte, verify votes.VerifyFunc) (message Message, err error) {
	switch topic {
	case TopicBlock:
		block, err := types.DecodeBlock(data)
		if err != nil {
			return message, rule.Reject(err)
		}
		return v.ValidateBlock(block)
	case TopicManifest:
		manifest, err := ssz.Decode[types.BlockManifest](data)
		if err != nil {
			return message, rule.Reject(err)
		}
		return v.ValidateManifest(manifest)
	case TopicAggregate:
		return message, decodeThen(data, func(aggregate *wire.SubnetAggregate) error { return v.Votes.AddAggregate(aggregate, verify) })
	case TopicRoute:
		return message, decodeThen(data, func(route *wire.SignedRoute) error { return v.Routes.Add(route) })
	case TopicOperation:
		return message, decodeThen(data, v.Operations.Add)
	case TopicBlockEvidence:
		return message, decodeThen(data, func(evidence *types.BlockEvidence) error {
			return v.Evidence.add(v.Chain.Rules.NewBlockConflict(evidence), heldEvidence{block: evidence})
		})
	case TopicVoteEvidence:
		return message, decodeThen(data, func(evidence *types.VoteEvidence) error {
			return v.Evidence.add(v.Chain.Rules.NewVoteConflict(evidence), heldEvidence{vote: evidence})
		})
	}
	subnet, isVoteTopic := ParseVoteTopic(topic)
	if !isVoteTopic {
		return message, rule.NewError("GOSSIP-3", rule.CodeUnknownTopic, "topic=%q is not defined", topic)
	}
	err = decodeThen(data, func(vote *types.SignedVote) error {
		evidence, err := v.Votes.AddVote(vote, subnet, verify)
		message.Vote = vote
		if evidence != nil {
			message.EvidenceTopic, message.Evidence = TopicVoteEvidence, ssz.Marshal(evidence)
		}
		return err
	})
	return message, err
}

// ValidateBlock is Validate for a decoded block.
func (v *Validator) ValidateBlock(block *types.Block) (Message, error) {
	return v.validateHeader(TopicBlock, Message{Block: block})
}

// ValidateManifest is Validate for a decoded manifest (GOSSIP-MANIFEST-1, GOSSIP-MANIFEST-2).
func (v *Validator) ValidateManifest(manifest *types.BlockManifest) (Message, error) {
	count, limit := manifest.TransferCount, v.Chain.Rules.Config.MaxTransfersPerBlock
	if body := &manifest.Block.Body; len(body.Transfers) > 0 || count < 1 || count > limit || len(body.Results) != int(count) || len(manifest.PartRoots) != types.CountParts(int(count)) {
		return Message{}, rule.Reject(rule.NewError("GOSSIP-MANIFEST-1", rule.CodeMalformedManifest,
			"transfer_count=%d with %d results, %d part roots and %d transfers, expected 1..%d, as many results, one root for each part and no transfers",
			count, len(body.Results), len(manifest.PartRoots), len(body.Transfers), limit))
	}
	return v.validateHeader(TopicManifest, Message{Block: manifest.BuildStub(), Manifest: manifest})
}

func (v *Validator) validateHeader(topic string, message Message) (Message, error) {
	evidence, err := v.Blocks.add(topic, message.Block)
	if evidence != nil {
		message.EvidenceTopic, message.Evidence = TopicBlockEvidence, ssz.Marshal(evidence)
	}
	return message, err
}

// GetUsage reports the memory of what the validator holds.
func (v *Validator) GetUsage() []bounded.Usage {
	return []bounded.Usage{v.Votes.GetUsage(), v.Blocks.getUsage(), v.Routes.getUsage(), v.Operations.getUsage(), v.Evidence.getUsage()}
}
