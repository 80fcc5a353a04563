package api

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxFeedBlocks = 64
	// maxFeedTransfers ends a page early when the blocks are large.
	maxFeedTransfers = 500_000
	// feedReadTransfers are read from a block at a time.
	feedReadTransfers = 64
	feedBufferBytes   = 16 << 10
)

// recipientResults put a transfer into the feed of its recipient too.
var recipientResults = []uint8{types.ResultSettled, types.ResultInsufficientFunds, types.ResultInactiveMember, types.ResultBlocked}

// feedPage is one response of API-FEED-1 in progress. It is written as it is read, so a slow reader costs only its buffers.
type feedPage struct {
	call             *call
	output           *bufio.Writer
	member           uint64
	next             cursor
	limit, itemCount uint64
	item             objectWriter
	input            [feedReadTransfers * types.SignedTransferBytes]byte
}

func (c *call) getFeed() error {
	page := &feedPage{call: c, output: bufio.NewWriterSize(c, feedBufferBytes)}
	var errs [4]error
	page.member, errs[0] = parseNumber("member", c.PathValue("member"))
	page.limit, errs[1] = c.getQueryNumber("limit", 1000, 1, maxBatchItems)
	if c.query.Has("cursor") {
		page.next, errs[2] = parseCursor(c.query.Get("cursor"), c.getChainSuffix())
	}
	view, pinErr := c.getFinalizedView()
	errs[3] = pinErr
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if memberCount := len(view.FinalizedState.Members); page.member >= uint64(memberCount) {
		return newNotFoundError("member=%d, expected below %d", page.member, memberCount)
	}
	if err := c.checkCursor(page.next, view); err != nil {
		return err
	}
	if !page.next.position.IsAfter(types.Position{}) {
		page.next = cursor{position: types.NewSlotPosition(1)} // The genesis block has no transfers.
	}
	c.writer.Header().Set("Content-Type", mediaJSON)
	_, _ = page.output.WriteString(`{"data":[`) // Flush repeats a write error.
	finalized := view.Finalized.Header.Position
	if !page.next.position.IsAfter(finalized) {
		if err := page.writeBlocks(finalized); err != nil {
			return err
		}
	}
	_, _ = fmt.Fprintf(page.output, `],"finalized":true,"execution_optimistic":false,"next_cursor":"%s","is_complete":%t,`,
		c.formatCursor(page.next, view), page.next.position.IsAfter(finalized))
	_, _ = fmt.Fprintf(page.output, `"finalized_slot":"%d","finalized_position":"%d"}`, finalized.GetSlot(), finalized.Encoded)
	return page.output.Flush()
}

func (p *feedPage) writeBlocks(finalized types.Position) error {
	tree, examinedCount := p.call.Chain.Tree, int64(0)
	entries, err := tree.ListBlocks(p.next.position, finalized, maxFeedBlocks)
	for _, entry := range entries {
		if err != nil || p.itemCount == p.limit || examinedCount >= maxFeedTransfers {
			break
		}
		err = tree.UseEncodedBlock(entry, func(block *io.SectionReader) error {
			examinedCount += block.Size() / types.SignedTransferBytes
			return p.writeBlock(entry, block)
		})
	}
	return err
}

func (p *feedPage) writeBlock(entry *chain.Entry, block *io.SectionReader) error {
	transfers, results, err := types.OpenTransfers(block)
	if err != nil {
		return err
	}
	if p.next.position != entry.Header.Position {
		p.next = cursor{position: entry.Header.Position}
	}
	var resultBytes [feedReadTransfers]byte
	for p.next.index < uint64(results.Size()) && p.itemCount < p.limit {
		start := int64(p.next.index)
		count := min(feedReadTransfers, results.Size()-start)
		workerErr := p.call.acquireWorker()
		_, transfersErr := transfers.ReadAt(p.input[:count*types.SignedTransferBytes], start*types.SignedTransferBytes)
		_, resultsErr := results.ReadAt(resultBytes[:count], start)
		if err := cmp.Or(workerErr, transfersErr, resultsErr); err != nil {
			return err
		}
		if err := p.writeTransfers(entry, types.ViewTransfers(p.input[:count*types.SignedTransferBytes]), resultBytes[:count]); err != nil {
			return err
		}
	}
	if p.itemCount < p.limit {
		p.next = cursor{position: entry.Header.Position.GetSuccessor()}
	}
	return nil
}

// writeTransfers writes the member's among consecutive transfers that start at the cursor, and advances it.
func (p *feedPage) writeTransfers(entry *chain.Entry, transfers []types.SignedTransfer, results []byte) error {
	// An account never changes its member, so the page need not retain the state with which it started.
	isOwned := func(account uint64) bool {
		return p.call.Chain.GetView().FinalizedState.Accounts.Get(account).Member == p.member
	}
	for index := 0; index < len(transfers) && p.itemCount < p.limit; index++ {
		transfer, result, blockIndex := &transfers[index].Transfer, results[index], int(p.next.index)
		p.next.index++
		sender, recipient := transfer.GetAccounts(entry.Header.Position.IsSegment())
		if !isOwned(sender) && (!slices.Contains(recipientResults, result) || !isOwned(recipient)) {
			continue
		}
		id := types.TransferID{Sender: transfer.GetSender(), Nonce: transfer.Nonce, Hash: types.HashTransfers(transfers[index : index+1])[0]}
		if err := p.writeItem(transfer, pool.NewFinalAnswer(id, result, entry, blockIndex)); err != nil {
			return err
		}
	}
	return nil
}

func (p *feedPage) writeItem(transfer *types.Transfer, answer pool.Answer) error {
	item := &p.item
	item.encoded = item.encoded[:0]
	if p.itemCount > 0 {
		item.encoded = append(item.encoded, ',')
	}
	p.itemCount++
	item.encoded = append(item.encoded, '{')
	sender, recipient := transfer.GetAccounts(answer.Block.Header.Position.IsSegment())
	item.addNumber("sender", sender)
	item.addNumber("recipient", recipient)
	// What the accounts leave of the two words is zero before version 3.
	item.addNumber("writer", (transfer.SenderWord-sender)>>32)
	item.addNumber("checked_height", (transfer.RecipientWord-recipient)>>32)
	item.addNumber("amount", transfer.Amount)
	item.addNumber("nonce", transfer.Nonce)
	item.addHex("previous_hash", transfer.PreviousHash[:])
	item.addNumber("expiry_slot", transfer.ExpirySlot)
	item.addHex("reference", transfer.Reference[:])
	item.addAnswer(&answer, true)
	item.endObject()
	_, err := p.output.Write(item.encoded)
	return err
}
