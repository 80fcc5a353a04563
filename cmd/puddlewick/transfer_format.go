package main

import (
	"fmt"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/sdk"
)

// describeStatus returns a status as text, such as "settled (finalized in slot 7)".
func describeStatus(status sdk.TransferStatus) string {
	text := strings.TrimSpace(fmt.Sprintf("%s %s%s", status.Status, status.Reason, string(status.Code)))
	switch {
	case status.Finalized && status.BlockSlot != 0:
		return fmt.Sprintf("%s (finalized in slot %d)", text, status.BlockSlot)
	case status.Finalized:
		return text + " (finalized)"
	case status.BlockSlot != 0:
		return fmt.Sprintf("%s (in slot %d, not finalized)", text, status.BlockSlot)
	}
	return text + " (not finalized)"
}

// statusOutput is a status in JSON. Its block_slot is null without a block.
type statusOutput struct {
	sdk.TransferStatus
	BlockSlot *uint64 `json:"block_slot,string"`
}

func newStatusOutput(status sdk.TransferStatus) statusOutput {
	if status.BlockSlot == 0 {
		return statusOutput{TransferStatus: status}
	}
	return statusOutput{status, &status.BlockSlot}
}

// feedItemOutput is a finalized transfer in JSON.
type feedItemOutput struct {
	UETR string `json:"uetr"`
	sdk.FeedItem
	// Time is the start of the block's slot.
	Time time.Time `json:"time"`
	// Cursor resumes the feed after this item.
	Cursor *sdk.Cursor `json:"cursor,omitempty"`
}

func (c *connection) newFeedItemOutput(item sdk.FeedItem) feedItemOutput {
	return feedItemOutput{UETR: sdk.UETR(item.Reference).String(), FeedItem: item, Time: statement.GetSlotTime(c.network.Config, item.BlockSlot)}
}

func (c *connection) describeFeedItem(item sdk.FeedItem) string {
	return fmt.Sprintf("%s  %s from account %d to account %d  %s",
		sdk.UETR(item.Reference), c.formatMoney(item.Amount), item.Sender, item.Recipient, describeStatus(item.TransferStatus))
}

func newMessageHeader() paymentfile.MessageHeader {
	return paymentfile.MessageHeader{MessageID: strings.ReplaceAll(sdk.NewUETR().String(), "-", ""), CreatedAt: time.Now()}
}
