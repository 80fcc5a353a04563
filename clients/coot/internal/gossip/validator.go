// Package gossip implements the validation rules of gossip.md, and pools what was accepted.
// It has no network of its own: a Host carries its messages.
package gossip

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The names of the global topics.
const (
	TopicBlock         = "block"
	TopicManifest      = "manifest"
	TopicPreview       = "preview"
	TopicRoute         = "route"
	TopicOperation     = "operation"
	TopicBlockEvidence = "block_evidence"
	TopicVoteEvidence  = "vote_evidence"
)

// TopicPush stands for frame 26 in the pool of headers, so that a pushed block is still accepted, and relayed, on the topic block.
const TopicPush = "push"

// maxMessageAgeSlots is the age past which blocks are ignored and forgotten.
const maxMessageAgeSlots = 32

// ListTopics returns the topics that a ready node subscribes to.
func ListTopics() []string {
	return []string{TopicBlock, TopicManifest, TopicPreview, TopicRoute, TopicOperation, TopicBlockEvidence, TopicVoteEvidence}
}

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

func rejectMessage(cause error) Result { return Result{Verdict: Reject, Cause: cause} }

func ignoreMessage(cause error) Result { return Result{Verdict: Ignore, Cause: cause} }

// Host is what the validator needs from the node. It is called without any of the validator's locks.
type Host interface {
	// WaitForImport returns once a running assembly or import of the block has ended, or after a timeout.
	WaitForImport(root types.Root)
	// QueueImport is called at acceptance and returns the function that imports the block.
	QueueImport(block *types.Block) func()
	// HandleManifest, HandlePreview and HandleRoute are called at acceptance.
	HandleManifest(manifest *types.BlockManifest)
	HandlePreview(preview *types.Preview)
	HandleRoute(*types.Route)
	// SubmitMessage validates and publishes a message that this node has made.
	SubmitMessage(topic string, data []byte)
}

// Validator is safe for concurrent use. Each pool has its own lock, under which nothing else is called.
// A signature is verified without it, so adding to a pool repeats the checks that depend on that pool.
type Validator struct {
	chain *chain.Chain
	clock clock.Clock
	host  Host

	headers    headerPool
	previews   previewPool
	routes     routePool
	operations operationPool
	evidence   evidencePool
}

// NewValidator returns a validator with empty pools.
func NewValidator(blockChain *chain.Chain, timeSource clock.Clock, host Host) *Validator {
	return &Validator{chain: blockChain, clock: timeSource, host: host}
}

// checkBlockSlot compares a block's slot with the clock.
func (v *Validator) checkBlockSlot(slot uint64) error {
	now := v.clock.Now()
	if v.chain.Network.IsFuture(slot, now) {
		return types.Reject("GOSSIP-BLOCK-1", types.CodeFutureSlot, "slot=%d is in the future", slot)
	}
	if v.chain.Network.IsOlderThan(slot, maxMessageAgeSlots, now) {
		return types.Reject("GOSSIP-BLOCK-2", types.CodeOldSlot, "slot=%d is more than %d slots old", slot, maxMessageAgeSlots)
	}
	return nil
}

func validateDecoded[T any](data []byte, validate func(*T) Result) Result {
	message, err := types.Decode[T](data)
	if err != nil {
		return rejectMessage(err)
	}
	return validate(message)
}

// ValidateMessage applies the checks of the topic with that name.
func (v *Validator) ValidateMessage(topic string, data []byte) Result {
	switch topic {
	case TopicBlock:
		signed, err := types.ViewBlock(data)
		if err != nil {
			return rejectMessage(err)
		}
		return v.validateBlock(topic, signed, func() *types.Block { return types.NewBlock(signed, data) })
	case TopicManifest:
		return validateDecoded(data, v.validateManifest)
	case TopicPreview:
		return validateDecoded(data, v.validatePreview)
	case TopicRoute:
		return validateDecoded(data, v.ValidateRoute)
	case TopicOperation:
		return validateDecoded(data, v.validateOperation)
	case TopicBlockEvidence:
		return validateDecoded(data, v.validateBlockEvidence)
	case TopicVoteEvidence:
		return validateDecoded(data, v.validateVoteEvidence)
	}
	return ignoreMessage(fmt.Errorf("topic=%q does not exist", topic))
}

// getNonNegativeSlot returns max(clock_slot, 0).
func (v *Validator) getNonNegativeSlot() uint64 {
	return v.chain.Network.GetNonNegativeSlot(v.clock.Now())
}

// ExpireMessages forgets what the clock or the chain has made obsolete. Call it in each slot and on each change of the chain.
func (v *Validator) ExpireMessages() {
	view := v.chain.GetView()
	v.headers.removeIf(func(accepted *acceptedHeader) bool {
		slot := accepted.Header.GetSlot()
		return slot < view.Finalized.Header.GetSlot() || v.checkBlockSlot(slot) != nil
	})
	v.previews.removeIf(func(accepted acceptedPreview) bool { return v.checkRouteSlot(accepted.slot) != nil })
	v.routes.removeIf(func(pooled pooledRoute) bool { return v.checkRouteSlot(pooled.Route.Slot) != nil })
	v.operations.removePassed(view, v.getNonNegativeSlot()+1)
	groups := view.FinalizedState.Groups
	v.evidence.removeIf(func(pooled pooledEvidence) bool {
		return pooled.groupID < uint64(len(groups)) && groups[pooled.groupID].IsConvicted
	})
}

// GetUsage reports the pools. Their limits follow the number of groups and members, never finality.
func (v *Validator) GetUsage() []limits.Usage {
	head := v.chain.GetView().HeadState
	const slotCount = maxMessageAgeSlots + 6 // The clock tolerance is up to 5 slots.
	// Each topic, and the push, takes a header for each of a proposer's positions, and one more.
	headerCount := 3 * (v.chain.GetSegmentLimit()*(types.MaxView+1) + 1)
	return []limits.Usage{
		limits.CountUsage("gossip_blocks", len(v.headers.listItems()), slotCount*headerCount*min(len(head.Groups), committeesPerSlot*types.MaxProposerDraws), 336),
		limits.CountUsage("routes", len(v.routes.listItems()), (maxRouteLeadSlots+1)*maxRouteGroupsPerSlot, 768),
		v.operations.getUsage(len(head.Members)),
		limits.CountUsage("evidence", len(v.evidence.listItems()), len(head.Groups), 640),
	}
}
