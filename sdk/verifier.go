package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// ErrNoReceipt reports a transfer that no finalized block includes.
var ErrNoReceipt = errors.New("no receipt")

// ErrSuperseded reports a node's answer that another transfer took an id's nonce.
// It has no proof, and does not show that the payment was not made.
var ErrSuperseded = errors.New("unproved status " + ReasonSuperseded)

// Verifier checks a node's responses against finality proofs (spec/finality-proofs.md).
// It trusts only the genesis, and is safe for concurrent use.
type Verifier struct {
	chain   consensus.Chain
	genesis *types.State
	blocks  blockCache

	mutex    sync.Mutex // Guards the next fields, and is never held during a request.
	proofs   *proofs.Verifier
	handoffs []types.FinalizedRecord // Those that proofs has verified.
}

// NewVerifier computes the genesis of network and checks it against the pinned root.
func NewVerifier(network *Network) (*Verifier, error) {
	_, origin, err := network.BuildGenesis()
	if err != nil {
		return nil, err
	}
	return NewVerifierFromGenesis(network.GetChain(), origin.State), nil
}

// NewVerifierFromGenesis trusts genesis as the genesis state of chain.
func NewVerifierFromGenesis(chain consensus.Chain, genesis *types.State) *Verifier {
	return &Verifier{chain: chain, genesis: genesis, proofs: proofs.NewVerifier(chain, genesis.Core.Sets.Active)}
}

// VerifyRecord verifies record, and returns the handoffs before its set. It verifies each response
// with new handoffs before it asks for more, so a false set_number cannot exhaust memory.
func (v *Verifier) VerifyRecord(ctx context.Context, client *Client, record *types.FinalizedRecord) (types.Handoffs, error) {
	v.mutex.Lock()
	verifier, handoffs := *v.proofs, slices.Clip(v.handoffs)
	v.mutex.Unlock()
	for count := uint64(len(handoffs)); count < record.SetNumber; count = uint64(len(handoffs)) {
		records, err := client.getNextHandoffs(ctx, count, record.SetNumber)
		if err == nil {
			err = verifier.AddHandoffs(records...)
		}
		if err != nil {
			return types.Handoffs{}, err
		}
		handoffs = append(handoffs, records...)
	}
	v.mutex.Lock()
	if len(handoffs) > len(v.handoffs) {
		v.proofs, v.handoffs = &verifier, handoffs
	}
	v.mutex.Unlock()
	_, err := verifier.VerifyRecord(record)
	return types.Handoffs{Records: handoffs[:record.SetNumber]}, err
}

// VerifyReceipt checks an encoded receipt offline, and returns the transfer and the result that it proves.
func (v *Verifier) VerifyReceipt(encoded []byte) (FeedItem, error) {
	var receipt types.Receipt
	if err := ssz.Unmarshal(encoded, &receipt); err != nil {
		return FeedItem{}, fmt.Errorf("%d bytes are not a receipt: %w", len(encoded), err)
	}
	outcome, err := proofs.NewVerifier(v.chain, v.genesis.Core.Sets.Active).VerifyReceipt(&receipt)
	if err != nil {
		return FeedItem{}, err
	}
	return NewFeedItem(receipt.Transfer.Transfer, outcome.Header, receipt.TransferIndex, outcome.Result), nil
}

// GetTransferStatus is Client.GetTransferStatus, and proves a final result with a receipt.
// StatusPending and StatusIncluded are not proved.
func (v *Verifier) GetTransferStatus(ctx context.Context, client *Client, id types.TransferID) (TransferStatus, error) {
	status, err := client.GetTransferStatus(ctx, id)
	switch {
	case err != nil:
		return TransferStatus{}, err
	case status.Reason == ReasonSuperseded:
		return TransferStatus{}, fmt.Errorf("%s: %w: it reports that another transfer took nonce=%d of account=%d", client.URL(), ErrSuperseded, id.Nonce(), id.Sender())
	case status.Finalized:
		_, proven, err := v.GetReceipt(ctx, client, id)
		return proven.TransferStatus, err
	case status.Status != StatusPending && status.Status != StatusIncluded || status.Reason != "":
		return TransferStatus{}, fmt.Errorf("STATUS-1: %s reports status=%q reason=%q without finality, expected pending or included", client.URL(), status.Status, status.Reason)
	}
	return status, nil
}

// GetReceipt builds the receipt of a finalized transfer from the node's blocks, and
// verifies it. It returns the encoded receipt and what it proves.
func (v *Verifier) GetReceipt(ctx context.Context, client *Client, id types.TransferID) ([]byte, FeedItem, error) {
	receipt, err := v.buildReceipt(ctx, client, id)
	if err != nil {
		return nil, FeedItem{}, err
	}
	encoded := ssz.MarshalUnchecked(receipt)
	proven, err := v.VerifyReceipt(encoded)
	if err == nil && proven.ID != id {
		err = fmt.Errorf("it proves id=%s, expected %s", proven.ID, id)
	}
	if err != nil {
		return nil, FeedItem{}, fmt.Errorf("the data of %s gives an invalid receipt: %w", client.URL(), err)
	}
	return encoded, proven, nil
}

func (v *Verifier) buildReceipt(ctx context.Context, client *Client, id types.TransferID) (*types.Receipt, error) {
	status, err := client.GetTransferStatus(ctx, id)
	if err != nil {
		return nil, err
	}
	if !status.Finalized || status.Index == nil {
		return nil, fmt.Errorf("%w: transfer has status=%s reason=%q, expected a finalized block to include it", ErrNoReceipt, status.Status, status.Reason)
	}
	block, err := client.GetBlockByRoot(ctx, status.BlockRoot)
	if err != nil {
		return nil, err
	}
	if *status.Index >= uint64(len(block.Body.Transfers)) || len(block.Body.Results) != len(block.Body.Transfers) {
		return nil, fmt.Errorf("%s: index=%d, but the block has %d transfers and %d results", client.URL(), *status.Index, len(block.Body.Transfers), len(block.Body.Results))
	}
	record, err := client.GetFinalityProof(ctx, block.Header.Slot)
	if err != nil {
		return nil, err
	}
	handoffs, err := v.VerifyRecord(ctx, client, record)
	if err != nil {
		return nil, err
	}
	return proofs.BuildReceipt(v.chain, handoffs, *record, block, int(*status.Index), func(root types.Root) (types.BlockHeader, error) {
		header, err := client.GetHeader(ctx, AtRoot(root))
		return header.Header, err
	})
}

// getNextHandoffs returns at least one handoff from count on, and none from setNumber on.
func (c *Client) getNextHandoffs(ctx context.Context, count, setNumber uint64) ([]types.FinalizedRecord, error) {
	records, err := c.GetHandoffs(ctx, count)
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("%s has %d handoffs, expected %d", c.baseURL, count, setNumber)
	}
	return records[:min(uint64(len(records)), setNumber-count)], err
}
