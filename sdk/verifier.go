package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxProvedSources covers the latest records of nodes that are a few slots apart.
const maxProvedSources = 8

// Verifier checks a node's responses against finality proofs (spec/finality-proofs.md). It trusts only
// the genesis and its Pin, remembers the latest validator set that it has seen, and is safe for concurrent use.
type Verifier struct {
	chain     consensus.Chain
	genesis   *genesisState
	blocks    blockCache
	owners    atomic.Pointer[Owners]
	freshness freshnessChecker

	mutex    sync.Mutex // Guards the next fields, and is never held during a request.
	proofs   *proofs.Verifier
	handoffs []types.FinalizedRecord // Those that proofs has verified.
	pin      Pin
	// provedSources are the latest that the pin's set, or a later one, has finalized.
	provedSources []provedSource
	waypoints     []BlockID // Finalized blocks, oldest first.
}

// provedSource is what a record claims. Records that differ only in their aggregates have the same one.
type provedSource struct {
	header types.BlockHeader
	provedRange
}

// NewVerifier reads the genesis of network, and fails with ErrWrongChain unless that has the pinned root.
// The first call for a large genesis hashes it, and leaves an index in network.CacheDirectory for later ones.
func NewVerifier(network *Network) (*Verifier, error) {
	index, err := network.OpenGenesisIndex()
	if errors.Is(err, networkdir.ErrWrongGenesis) {
		err = fmt.Errorf("%w: %w", ErrWrongChain, err)
	}
	if err != nil {
		return nil, err
	}
	return newVerifier(network.GetChain(), &genesisState{&index.Manifest, index.AccountMembers, index}), nil
}

// NewVerifierFromGenesis trusts genesis as the genesis state of chain.
func NewVerifierFromGenesis(chain consensus.Chain, genesis *types.State) *Verifier {
	return newVerifier(chain, newGenesisState(genesis))
}

func newVerifier(chain consensus.Chain, genesis *genesisState) *Verifier {
	core := &genesis.manifest.Core
	v := &Verifier{chain: chain, genesis: genesis, freshness: freshnessChecker{config: chain.Config}, proofs: proofs.NewVerifier(chain, core.Sets.Active)}
	v.owners.Store(&Owners{genesis: genesis, memberCount: len(core.Members)})
	return v
}

// GetGenesisVersion returns the protocol version with which the chain began.
func (v *Verifier) GetGenesisVersion() uint64 { return v.genesis.manifest.Core.GetVersion(0) }

// VerifyRecord proves that the source of record is finalized, and returns the handoffs before its set. A retired set can sign any
// past, so it first learns the node's latest set, and accepts an earlier one's source only as an ancestor of that set's block.
func (v *Verifier) VerifyRecord(ctx context.Context, client *Client, record *types.FinalizedRecord) (types.Handoffs, error) {
	if _, err := v.GetFinalizedHeader(ctx, client); err != nil {
		return types.Handoffs{}, err
	}
	if err := v.readHandoffs(ctx, client, record.SetNumber); err != nil {
		return types.Handoffs{}, err
	}
	v.mutex.Lock()
	err := v.acceptRecord(record)
	handoffs, isRetired := types.Handoffs{Records: slices.Clip(v.handoffs[:record.SetNumber])}, record.SetNumber < v.pin.SetNumber
	v.mutex.Unlock()
	if err == nil && isRetired {
		err = v.CheckAncestry(ctx, client, newBlockID(record.SourceHeader))
	}
	if err != nil {
		return types.Handoffs{}, err
	}
	return handoffs, nil
}

// verifySource proves that the source of record is finalized. Each node has its own aggregate for
// a block, so a source that is already proved costs no further signature verification.
func (v *Verifier) verifySource(ctx context.Context, client *Client, record *types.FinalizedRecord) (isLatestSet bool, err error) {
	if err := v.readHandoffs(ctx, client, record.SetNumber); err != nil {
		return false, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	source := provedSource{record.SourceHeader, newProvedRange(v.chain.Config, record)}
	if slices.Contains(v.provedSources, source) {
		return true, nil
	}
	if err := v.acceptRecord(record); err != nil {
		return false, err
	}
	if record.SetNumber < v.pin.SetNumber {
		return false, nil
	}
	v.provedSources = append(v.provedSources[max(len(v.provedSources)-maxProvedSources+1, 0):], source)
	v.freshness.addProof(source.provedRange)
	return true, nil
}

// acceptRecord verifies record and moves the pin to its set. It needs the mutex.
func (v *Verifier) acceptRecord(record *types.FinalizedRecord) error {
	if _, err := v.proofs.VerifyRecord(record); err != nil {
		return err
	}
	if err := v.checkRetirement(record); err != nil {
		return err
	}
	source := &record.SourceHeader
	isStricter := record.SetNumber > v.pin.SetNumber || record.SetNumber == v.pin.SetNumber && source.Position.IsBefore(v.pin.Position)
	if isStricter && source.SetsRoot == record.Proof.Data.SetsRoot {
		if record.SetNumber > v.pin.SetNumber { // An earlier set's proof of a later block is forged (PROOF-8).
			v.freshness.limitHighestPosition(source.Position)
		}
		v.pin = Pin{record.SetNumber, source.Position, computePinRoot(v.handoffs[:record.SetNumber])}
		v.provedSources = nil
	}
	return nil
}

// readHandoffs learns the sets up to setNumber. It verifies each response before it
// asks for more, so a false set_number cannot exhaust memory.
func (v *Verifier) readHandoffs(ctx context.Context, client *Client, setNumber uint64) error {
	v.mutex.Lock()
	verifier, handoffs := *v.proofs, slices.Clip(v.handoffs)
	v.mutex.Unlock()
	for uint64(len(handoffs)) < setNumber {
		records, err := client.getNextHandoffs(ctx, uint64(len(handoffs)), setNumber)
		if err == nil {
			err = verifier.AddHandoffs(records...)
		}
		if err != nil {
			return err
		}
		handoffs = append(handoffs, records...)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(handoffs) <= len(v.handoffs) {
		return nil
	}
	if err := v.pin.checkHandoffs(handoffs); err != nil {
		return err
	}
	v.proofs, v.handoffs = &verifier, handoffs
	return nil
}

// getNextHandoffs returns at least one handoff from count on, and none from setNumber on.
func (c *Client) getNextHandoffs(ctx context.Context, count, setNumber uint64) ([]types.FinalizedRecord, error) {
	records, err := c.GetHandoffs(ctx, count)
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("%s has %d handoffs, expected %d", c.baseURL, count, setNumber)
	}
	return records[:min(uint64(len(records)), setNumber-count)], err
}
