// Package gossip validates gossip messages and holds what they carry (gossip.md). It performs no I/O.
//
// Validation returns nil to accept, an error with rule.ErrReject to reject, and any other error to ignore.
package gossip

import (
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Topic names (GOSSIP-3).
const (
	TopicBlock         = "block"
	TopicManifest      = "manifest"
	TopicPreview       = "preview"
	TopicRoute         = "route"
	TopicOperation     = "operation"
	TopicBlockEvidence = "block_evidence"
	TopicVoteEvidence  = "vote_evidence"
	// TopicPush is no topic of gossipsub. It has the rules of TopicBlock, and counts apart from it (SEGMENT-PUSH-1).
	TopicPush = "push"
)

// ListTopics returns the topics to which every ready node subscribes.
func ListTopics() []string {
	return []string{TopicBlock, TopicManifest, TopicPreview, TopicRoute, TopicOperation, TopicBlockEvidence, TopicVoteEvidence}
}

// Message is a validated message. The caller acts on the fields that are set.
type Message struct {
	// Block is set for a block that decodes, whatever the verdict. With Manifest, it is that manifest's stub.
	Block *types.Block
	// Manifest is set for a manifest that passes GOSSIP-MANIFEST-1, whatever the verdict.
	Manifest *types.BlockManifest
	// Preview is set for an accepted preview.
	Preview *wire.Preview
	// Evidence is set if the message completed evidence, which the node publishes.
	Evidence *types.BlockEvidence
}

// Validator is safe for concurrent use.
type Validator struct {
	Chain      *chain.Chain
	Previews   *PreviewFilter
	Blocks     *BlockFilter
	Routes     *RouteTable
	Operations *OperationPool
	Evidence   *EvidencePool
}

// NewValidator returns a validator that holds nothing.
func NewValidator(c *chain.Chain) *Validator {
	routes := &RouteTable{chain: c, routes: map[routeKey]*acceptedRoute{}}
	return &Validator{
		Chain:      c,
		Previews:   &PreviewFilter{chain: c, routes: routes, accepted: map[uint64]acceptedPreviews{}},
		Blocks:     &BlockFilter{chain: c, accepted: map[uint64][]acceptedHeader{}},
		Routes:     routes,
		Operations: &OperationPool{chain: c, pooled: map[uint64][]*pooledOperation{}, submitted: map[uint64][]*pooledOperation{}, accepted: map[uint64]int{}},
		Evidence:   newEvidencePool(c),
	}
}

// ValidateMessage checks a message and applies its effects, except that the caller imports an accepted
// block or assembles an accepted manifest.
func (v *Validator) ValidateMessage(topic string, data []byte) (message Message, err error) {
	switch topic {
	case TopicBlock, TopicPush:
		block, err := types.DecodeBlock(data)
		if err != nil {
			return message, rule.Reject(err)
		}
		return v.ValidateBlock(topic, block)
	case TopicManifest:
		manifest, err := ssz.Decode[types.BlockManifest](data)
		if err != nil {
			return message, rule.Reject(err)
		}
		return v.ValidateManifest(manifest)
	case TopicPreview:
		signed, err := ssz.Decode[wire.SignedPreview](data)
		if err != nil {
			return message, rule.Reject(err)
		}
		return Message{Preview: &signed.Preview}, v.Previews.addPreview(signed)
	case TopicRoute:
		return message, wire.DecodeOrReject(data, func(route *wire.SignedRoute) error { return v.Routes.Add(route) })
	case TopicOperation:
		return message, wire.DecodeOrReject(data, v.Operations.Add)
	case TopicBlockEvidence:
		return message, wire.DecodeOrReject(data, func(evidence *types.BlockEvidence) error {
			return v.Evidence.addEvidence(v.Chain.Rules.NewBlockConflict(evidence), pooledEvidence{block: evidence})
		})
	case TopicVoteEvidence:
		return message, wire.DecodeOrReject(data, func(evidence *types.VoteEvidence) error {
			return v.Evidence.addEvidence(v.Chain.Rules.NewVoteConflict(evidence), pooledEvidence{vote: evidence})
		})
	}

	return message, rule.NewError("GOSSIP-3", rule.CodeUnknownTopic, "topic=%q is not defined", topic)
}

// ValidateBlock is Validate for a decoded block.
func (v *Validator) ValidateBlock(topic string, block *types.Block) (Message, error) {
	limit := types.PartTransfers
	if topic == TopicPush {
		limit = wire.MaxPushedTransfers
	}
	if count := len(block.Body.Transfers); count > limit {
		return Message{}, rule.Reject(rule.NewError("GOSSIP-BLOCK-6", rule.CodeTooManyTransfers, "transfer count=%d, expected at most %d", count, limit))
	}
	return v.validateHeader(topic, Message{Block: block})
}

// ValidateManifest is Validate for a decoded manifest (GOSSIP-MANIFEST-1, GOSSIP-MANIFEST-2).
func (v *Validator) ValidateManifest(manifest *types.BlockManifest) (Message, error) {
	count, limit := manifest.TransferCount, types.MaxTransfers
	if body := &manifest.Block.Body; count == 0 || !manifest.IsWellFormed() {
		return Message{}, rule.Reject(rule.NewError("GOSSIP-MANIFEST-1", rule.CodeMalformedManifest,
			"transfer_count=%d with %d results, %d part roots and %d transfers, expected 1..%d, as many results, one root for each part and no transfers",
			count, len(body.Results), len(manifest.PartRoots), len(body.Transfers), limit))
	}
	return v.validateHeader(TopicManifest, Message{Block: manifest.BuildStub(), Manifest: manifest})
}

func (v *Validator) validateHeader(topic string, message Message) (_ Message, err error) {
	message.Evidence, err = v.Blocks.addBlock(topic, message.Block)
	return message, err
}

// GetUsage reports the memory of what the validator holds.
func (v *Validator) GetUsage() []bounded.Usage {
	return []bounded.Usage{v.Blocks.getUsage(), v.Routes.getUsage(), v.Operations.getUsage(), v.Evidence.getUsage()}
}
