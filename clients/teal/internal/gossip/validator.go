// Package gossip implements the validation rules of gossip.md and the pools behind them.
// It performs no I/O and reads no clock. A Validator is not safe for concurrent use.
package gossip

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Names of the topics.
const (
	TopicBlock         = "block"
	TopicManifest      = "manifest"
	TopicPreview       = "preview"
	TopicRoute         = "route"
	TopicOperation     = "operation"
	TopicBlockEvidence = "block_evidence"
	TopicVoteEvidence  = "vote_evidence"
)

const maxAgeSlots = 32

// ListTopics returns the topics that every ready node subscribes to.
func ListTopics() []string {
	return []string{TopicBlock, TopicManifest, TopicPreview, TopicRoute, TopicOperation, TopicBlockEvidence, TopicVoteEvidence}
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

// Decode parses data as the message type of topic (GOSSIP-4). It returns the message in the form that Validate takes.
func Decode(topic string, data []byte) (any, error) {
	switch topic {
	case TopicBlock:
		return types.Decode[types.SignedBlock](data)
	case TopicManifest:
		return types.Decode[types.BlockManifest](data)
	case TopicPreview:
		return types.Decode[wire.SignedPreview](data)
	case TopicRoute:
		return types.Decode[wire.SignedRoute](data)
	case TopicOperation:
		return types.Decode[types.SignedOperation](data)
	case TopicBlockEvidence:
		return types.Decode[types.BlockEvidence](data)
	case TopicVoteEvidence:
		return types.Decode[types.VoteEvidence](data)
	}
	return nil, types.Reject("GOSSIP-4", types.CodeMalformed, "topic=%q does not exist", topic)
}

// Publication is a message that the node must publish.
type Publication struct {
	Topic   string
	Message any
}

// groupSlot identifies one group in one slot.
type groupSlot struct{ groupID, slot uint64 }

// Validator holds the accepted messages of the last 32 slots.
type Validator struct {
	chain    *chain.Chain
	verifier *committee.Verifier

	headers  map[groupSlot][]acceptedHeader
	previews map[uint64]*slotPreviews
	// operationCounts has the operations accepted from each authority in operationSlot.
	operationCounts map[authority]int
	operationSlot   int64
	routes          map[groupSlot]*heldRoute
	operations      []*pooledOperation
	evidence        map[uint64]any // From an offender to its *BlockEvidence or *VoteEvidence.
	discovered      []Publication
}

// NewValidator returns a validator with empty pools.
func NewValidator(tree *chain.Chain) *Validator {
	return &Validator{
		chain: tree, verifier: tree.Verifier, headers: map[groupSlot][]acceptedHeader{}, previews: map[uint64]*slotPreviews{},
		operationCounts: map[authority]int{}, routes: map[groupSlot]*heldRoute{}, evidence: map[uint64]any{},
	}
}

// Validate checks a decoded message and records it if it is accepted. The error is nil for accept,
// a RuleError for ignore or reject, and otherwise fatal. The caller imports an accepted block.
func (v *Validator) Validate(message any, nowMs int64) error {
	switch typed := message.(type) {
	case *types.SignedBlock:
		return v.validateWholeBlock(TopicBlock, types.PartTransfers, typed, nowMs)
	case *types.BlockManifest:
		return v.validateManifest(typed, nowMs)
	case *wire.SignedPreview:
		return v.validatePreview(typed, nowMs)
	case *wire.SignedRoute:
		return v.ValidateRoute(typed, true, nowMs)
	case *types.SignedOperation:
		return v.validateOperation(typed, nowMs)
	case *types.BlockEvidence, *types.VoteEvidence:
		return v.validateEvidence(typed)
	}
	return fmt.Errorf("validate gossip: message has type %T, expected a result of Decode", message)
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
	maps.DeleteFunc(v.previews, func(slot uint64, _ *slotPreviews) bool { return isOld(slot) })
	maps.DeleteFunc(v.routes, func(key groupSlot, _ *heldRoute) bool { return v.verifier.IsOlderThan(key.slot, 0, nowMs) })
	groups := v.chain.GetFinalizedState().Core.Groups
	maps.DeleteFunc(v.evidence, func(offender uint64, _ any) bool {
		return offender < uint64(len(groups)) && groups[offender].IsConvicted
	})
	v.ExpireOperations(nowMs)
	v.chain.ExpireCertificates(nowMs)
}

// getNextSlot returns max(clock_slot, 0) + 1.
func (v *Validator) getNextSlot(nowMs int64) uint64 {
	return uint64(max(v.verifier.GetSlotAt(nowMs), 0)) + 1
}

// PoolBlockEvidence keeps the evidence of an imported block, which a reorg may remove (FC-BUILD-3).
func (v *Validator) PoolBlockEvidence(body *types.BlockBody) {
	for _, evidence := range body.BlockEvidence {
		v.evidence[state.NewBlockConflict(v.verifier, &evidence).Offender] = &evidence
	}
	for _, evidence := range body.VoteEvidence {
		v.evidence[state.NewVoteConflict(v.verifier, &evidence).Offender] = &evidence
	}
}

// PoolStoredEvidence is PoolBlockEvidence for the head's unfinalized chain. It reads blocks only while a
// conviction lacks its evidence.
func (v *Validator) PoolStoredEvidence(getBlock func(types.Root) (*types.SignedBlock, error)) error {
	for _, entry := range slices.Backward(v.chain.GetView().Entries[1:]) {
		if !v.lacksEvidence() {
			break
		}
		block, err := getBlock(entry.Root)
		if err != nil {
			return err
		}
		v.PoolBlockEvidence(&block.Body)
	}
	return nil
}

func (v *Validator) lacksEvidence() bool {
	finalized := v.chain.GetFinalizedState().Core.Groups
	for groupID, group := range v.chain.GetHeadState().Core.Groups {
		isFinal := groupID < len(finalized) && finalized[groupID].IsConvicted
		if group.IsConvicted && !isFinal && v.evidence[uint64(groupID)] == nil {
			return true
		}
	}
	return false
}
