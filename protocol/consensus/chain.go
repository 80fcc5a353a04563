// Package consensus has the rules that a verifier needs without the state
// transition: genesis, validator sets and quorums. Every rejection is a *rule.Error.
package consensus

import (
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Chain identifies a network.
type Chain struct {
	Config      types.Config
	GenesisRoot types.Root
	// KeyCache speeds up VerifyAggregate and changes no result. It may be nil.
	KeyCache *bls.KeyCache
}

// Snapshot is a block with its post-state. Neither is modified after it is returned.
type Snapshot struct {
	Block *types.SignedBlock
	State *types.State
}

// GetVoteData returns what a block vote for this block signs (STF-VOTE-1).
func (s Snapshot) GetVoteData() types.VoteData {
	return types.VoteData{Position: s.Block.Header.Position, BlockRoot: s.Block.Root(), Source: s.State.Core.Justified,
		SetsRoot: ssz.HashTreeRoot(&s.State.Core.Sets)}
}

// SummarizeState returns header with the five fields that commit to state replaced. stateRoot is the root of state.
func SummarizeState(header types.BlockHeader, state *types.State, stateRoot types.Root) types.BlockHeader {
	header.StateRoot = stateRoot
	header.Height = state.Core.Height
	header.JustifiedPosition = state.Core.Justified.Position
	header.SetsRoot = ssz.HashTreeRoot(&state.Core.Sets)
	header.RecentRootsRoot = ssz.HashTreeRoot(&state.Core.RecentRoots)
	return header
}

// SetCommitments writes every header field that commits to state or to the body.
func SetCommitments(block *types.SignedBlock, state *types.State) {
	block.Header = SummarizeState(block.Header, state, ssz.HashTreeRoot(state))
	block.Header.BodyRoot = ssz.HashTreeRoot(&block.Body)
}

// DecodePayload implements GOV-1. It returns a pointer to one of the payload types.
func DecodePayload(operation types.Operation) (types.Payload, error) {
	payload := types.NewPayload(operation.Kind)
	if payload == nil {
		return nil, rule.Errorf("GOV-1", rule.MalformedOperation, "kind=%d, expected 1 to %d", operation.Kind, types.LastKind)
	}
	if err := ssz.UnmarshalAny(operation.Payload, payload); err != nil {
		return nil, rule.Errorf("GOV-1", rule.MalformedOperation, "%v", err)
	}
	return payload, nil
}
