package sdk

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// ErrNoReceipt reports a transfer that no finalized block includes.
var ErrNoReceipt = errors.New("no receipt")

// ErrSuperseded reports a node's answer that another transfer took an id's nonce.
// It has no proof, and does not show that the payment was not made.
var ErrSuperseded = errors.New("unproved status " + ReasonSuperseded)

// ErrUnconfirmedReceipt reports a correctly signed receipt whose validator set the pin shows to be retired.
// Those keys can sign any past, so only ConfirmReceipt tells whether it is genuine.
var ErrUnconfirmedReceipt = errors.New("a retired validator set signed the receipt")

// ErrConflictingBlock reports a proof that the finalized chain does not have a block.
var ErrConflictingBlock = errors.New("the finalized chain does not have the block")

// VerifyReceipt checks an encoded receipt offline, and returns the transfer and the result that it proves. It
// returns ErrRetiredSet if the receipt contradicts the verifier's pin, and ErrUnconfirmedReceipt if it predates the pin's set.
func (v *Verifier) VerifyReceipt(encoded []byte) (FeedItem, error) {
	item, setNumber, err := v.verifyReceiptProofs(encoded)
	if pin := v.GetPin(); err == nil && setNumber < pin.SetNumber {
		return FeedItem{}, fmt.Errorf("%w: set_number=%d, expected at least the pin's %d", ErrUnconfirmedReceipt, setNumber, pin.SetNumber)
	}
	return item, err
}

// ConfirmReceipt is VerifyReceipt for a receipt of any set. With the node's headers, it links the receipt's
// block by hashes to one that the pin's set, or a later one, has finalized.
func (v *Verifier) ConfirmReceipt(ctx context.Context, client *Client, encoded []byte) (FeedItem, error) {
	item, _, err := v.verifyReceiptProofs(encoded)
	if err == nil {
		err = v.CheckAncestry(ctx, client, BlockID{item.BlockPosition, item.BlockRoot})
	}
	if err != nil {
		return FeedItem{}, err
	}
	return item, nil
}

// verifyReceiptProofs also returns the number of the set that signed it.
func (v *Verifier) verifyReceiptProofs(encoded []byte) (_ FeedItem, setNumber uint64, _ error) {
	var receipt types.Receipt
	if err := ssz.Unmarshal(encoded, &receipt); err != nil {
		return FeedItem{}, 0, fmt.Errorf("%d bytes are not a receipt: %w", len(encoded), err)
	}
	outcome, err := proofs.NewVerifier(v.chain, v.genesis.manifest.Core.Sets.Active).VerifyReceipt(&receipt)
	if err != nil {
		return FeedItem{}, 0, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := errors.Join(v.pin.checkHandoffs(receipt.Handoffs.Records), v.checkRetirement(&receipt.Record)); err != nil {
		return FeedItem{}, 0, err
	}
	// Otherwise a retired set could date its record before the pin, and link it to a later block.
	if source := receipt.Record.SourceHeader.Position; outcome.Header.Position.IsAfter(source) {
		return FeedItem{}, 0, fmt.Errorf("RECEIPT-2: the transfer's block has position=%d, expected at most the finalized %d", outcome.Header.Position, source)
	}
	item := NewFeedItem(receipt.Transfer.Transfer, outcome.Header, receipt.TransferIndex, outcome.Result)
	item.ChainID = NewChainID(v.chain.GenesisRoot)
	return item, receipt.Record.SetNumber, nil
}

// GetTransferStatus is Client.GetTransferStatus, and proves a final result with a receipt.
// StatusPending and StatusIncluded are not proved.
func (v *Verifier) GetTransferStatus(ctx context.Context, client *Client, id types.TransferID) (TransferStatus, error) {
	return proveAnyStatus(ctx, client, id, func(status TransferStatus) (TransferStatus, error) { return v.proveStatus(ctx, client, id, status) })
}

// proveAnyStatus returns the result of prove for the status of id. An archive's status is unproved, so after a failure
// it also tries each different one that another location gives.
func proveAnyStatus[T any](ctx context.Context, client *Client, id types.TransferID, prove func(TransferStatus) (T, error)) (result T, err error) {
	first, err := client.GetTransferStatus(ctx, id)
	isOtherPossible := errors.Is(err, ErrArchiveUnreadable)
	if err == nil {
		result, err = prove(first)
		isOtherPossible = err != nil && first.Finalized && client.archive != nil
	}
	if !isOtherPossible || isUnanswered(ctx, err) {
		return result, err
	}
	for orderContext := range client.archive.ListSourceOrders(ctx) {
		if status, statusError := client.GetTransferStatus(orderContext, id); statusError == nil && !reflect.DeepEqual(status, first) {
			if result, err := prove(status); err == nil {
				return result, nil
			}
		}
	}
	return result, err
}

func (v *Verifier) proveStatus(ctx context.Context, client *Client, id types.TransferID, status TransferStatus) (TransferStatus, error) {
	switch {
	case status.Reason == ReasonSuperseded:
		return TransferStatus{}, fmt.Errorf("%s: %w: it reports that another transfer took nonce=%d of account=%d",
			client.URL(), ErrSuperseded, id.Nonce(), id.Sender())
	case status.Finalized:
		_, proven, err := v.GetReceiptAt(ctx, client, id, status)
		if errors.Is(err, errMissingLink) {
			return v.findInFinalizedBlock(ctx, client, id, status.BlockPosition)
		}
		return proven.TransferStatus, err
	case status.Status != StatusPending && status.Status != StatusIncluded || status.Reason != "":
		return TransferStatus{}, fmt.Errorf("STATUS-1: %s reports status=%q reason=%q without finality, expected pending or included",
			client.URL(), status.Status, status.Reason)
	}
	return status, nil
}

// GetReceipt builds the receipt of a finalized transfer from the node's blocks, and
// verifies it. It returns the encoded receipt and what it proves.
func (v *Verifier) GetReceipt(ctx context.Context, client *Client, id types.TransferID) ([]byte, FeedItem, error) {
	var proven FeedItem
	encoded, err := proveAnyStatus(ctx, client, id, func(status TransferStatus) (encoded []byte, err error) {
		encoded, proven, err = v.GetReceiptAt(ctx, client, id, status)
		return encoded, err
	})
	return encoded, proven, err
}

// GetReceiptAt is GetReceipt for the block and the index of status, such as an outbox has. It spares the search of Options.Archive.
func (v *Verifier) GetReceiptAt(ctx context.Context, client *Client, id types.TransferID, status TransferStatus) ([]byte, FeedItem, error) {
	var proven FeedItem
	encoded, err := TrySources(ctx, client, func(ctx context.Context) ([]byte, error) {
		receipt, err := v.buildReceipt(ctx, client, status)
		if err != nil {
			return nil, err
		}
		encoded := ssz.MarshalUnchecked(receipt)
		proven, _, err = v.verifyReceiptProofs(encoded) // VerifyRecord has confirmed the record of a retired set.
		if err == nil && proven.ID != id {
			err = fmt.Errorf("it proves id=%s, expected %s", proven.ID, id)
		}
		if err != nil {
			return nil, fmt.Errorf("the data of %s gives an invalid receipt: %w", client.URL(), err)
		}
		return encoded, nil
	})
	if err != nil {
		return nil, FeedItem{}, err
	}
	return encoded, proven, nil
}

func (v *Verifier) buildReceipt(ctx context.Context, client *Client, status TransferStatus) (*types.Receipt, error) {
	if !status.Finalized || status.Index == nil {
		return nil, fmt.Errorf("%w: transfer has status=%s reason=%q, expected a finalized block to include it", ErrNoReceipt, status.Status, status.Reason)
	}
	excerpt, err := client.getBlockExcerpt(ctx, BlockID{status.BlockPosition, status.BlockRoot}, *status.Index)
	if err != nil {
		return nil, err
	}
	manifest, part := excerpt.manifest, excerpt.part
	record, links, err := client.linkToRecord(ctx, manifest.Block.Header)
	if err != nil {
		return nil, err
	}
	handoffs, err := v.VerifyRecord(ctx, client, record)
	if err != nil {
		return nil, err
	}
	// With the block itself as the source, it builds only the branches in that block.
	receipt, err := proofs.BuildReceiptFromPart(v.chain, handoffs,
		types.FinalizedRecord{SourceHeader: manifest.Block.Header}, manifest, part, int(*status.Index), nil)
	if err != nil {
		return nil, err
	}
	receipt.Handoffs, receipt.Record, receipt.Links = handoffs, *record, links
	return receipt, nil
}

// findInFinalizedBlock proves the result of id with the whole block at position, and so needs no earlier header.
func (v *Verifier) findInFinalizedBlock(ctx context.Context, client *Client, id types.TransferID, position types.Position) (status TransferStatus, err error) {
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return status, err
	}
	err = v.visitFinalizedBlocks(ctx, client, finalized, position, position, func(block Block) error {
		for index, signed := range block.Body.Transfers {
			if signed.Transfer.Nonce == id.Nonce() && signed.Transfer.ID() == id {
				status = newFeedItem(signed.Transfer, block.BlockID, uint64(index), block.Body.Results[index]).TransferStatus
			}
		}
		return nil
	})
	if err == nil && !status.Finalized {
		err = fmt.Errorf("%s reports block_position=%d for id=%s, but proves no such transfer", client.URL(), position, id)
	}
	return status, err
}
