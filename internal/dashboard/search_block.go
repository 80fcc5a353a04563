package dashboard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	transfersPerPage = 100
	noBlockNotice    = "The chain has no such block."
)

// transferPage is one page of a block's transfers. Number counts from 1.
type transferPage struct {
	BlockRoot     string
	Number, Count int
	Rows          []transferRow
}

// GetPreviousNumber returns 0 on the first page.
func (p *transferPage) GetPreviousNumber() int { return p.Number - 1 }

// GetNextNumber returns 0 on the last page.
func (p *transferPage) GetNextNumber() int { return (p.Number + 1) % (p.Count + 1) }

type transferRow struct {
	ID, UETR, Amount, Result string
	Index                    int
	Sender, Recipient        uint64
}

// findBlockByRoot also finds the timeline's fork blocks, which a node need not serve (API-ID-1).
func (s searcher) findBlockByRoot(root types.Root) card {
	fork, isFork := s.forkBlocks[root]
	if isFork {
		s.clients = append(slices.Clone(s.clients), fork.source)
	}
	result := s.findBlock(sdk.AtRoot(root))
	if !isFork {
		return result
	}
	result.Notice = "This block is on a fork. Search for a transfer's id to see its status on the chain."
	if result.Fields == nil {
		result.Title = fmt.Sprintf("Block at slot %d", fork.Position.GetSlot())
		result.Fields = []field{
			{Name: "Status", Value: "not on the chain; the nodes no longer serve its content"},
			{Name: "Time", Value: formatSlotTime(s.config, fork.Position.GetSlot())},
			{Name: "Root", Value: root.String()},
			{Name: "Parent", Value: fork.ParentRoot.String(), Query: fork.ParentRoot.String()},
			{Name: "Content", Value: formatQuantity(fork.transferCount, "transfer")},
		}
	}
	result.canChange = true // The fork may become the best chain.
	return result
}

func (s searcher) findBlock(id sdk.ID) card {
	return s.queryNodes("Block "+string(id), noBlockNotice, func(ctx context.Context, client *sdk.Client) (card, error) {
		return s.fetchBlockCard(ctx, client, id)
	})
}

// findSlot shows the slot's block, or links to its segments if it has several.
func (s searcher) findSlot(slot uint64) card {
	return s.queryNodes(fmt.Sprint("Block ", slot), noBlockNotice, func(ctx context.Context, client *sdk.Client) (card, error) {
		result, err := s.fetchBlockCard(ctx, client, sdk.AtSlot(slot))
		if errors.Is(err, sdk.ErrMultipleSegments) {
			return s.fetchSegmentsCard(ctx, client, slot)
		}
		return result, err
	})
}

func (s searcher) fetchBlockCard(ctx context.Context, client *sdk.Client, id sdk.ID) (card, error) {
	signed, isFinalized, err := client.GetBlock(ctx, id)
	if err != nil {
		return card{}, err
	}
	return card{
		Title: fmt.Sprintf("Block at slot %d", signed.Header.Position.GetSlot()), Fields: s.describeBlock(signed, isFinalized),
		Transfers: s.selectTransferPage(signed, isFinalized), canChange: !isFinalized,
	}, nil
}

func (s searcher) fetchSegmentsCard(ctx context.Context, client *sdk.Client, slot uint64) (card, error) {
	segments, isClosed, err := client.GetSegments(ctx, slot)
	if err != nil {
		return card{}, err
	}
	status := "not closed; segments may be added or reverted"
	if isClosed {
		status = "finalized"
	}
	fields := []field{{Name: "Status", Value: status}, {Name: "Time", Value: formatSlotTime(s.config, slot)}}
	for index, segment := range segments {
		content := fmt.Sprintf("%s, group %d", formatQuantity(len(segment.Body.Transfers), "transfer"), segment.Header.Proposer)
		fields = append(fields, field{Name: fmt.Sprint("Segment ", index+1), Value: content, Query: segment.Root().String()})
	}
	return card{Title: fmt.Sprintf("Block at slot %d", slot), Fields: fields, canChange: !isClosed}, nil
}

func (s searcher) describeBlock(signed *types.SignedBlock, isFinalized bool) []field {
	header, body := signed.Header, signed.Body
	status, proposer := "not finalized; it may be reverted", fmt.Sprintf("group %d", header.Proposer)
	if isFinalized {
		status = "finalized"
	}
	if s.core != nil && header.Proposer < uint64(len(s.core.Groups)) {
		proposer += " of " + formatMember(s.core, s.core.Groups[header.Proposer].Member)
	}
	fields := []field{
		{Name: "Status", Value: status},
		{Name: "Time", Value: formatSlotTime(s.config, header.Position.GetSlot())},
		{Name: "Root", Value: signed.Root().String()},
		{Name: "Parent", Value: header.ParentRoot.String(), Query: header.ParentRoot.String()},
		{Name: "State root", Value: header.StateRoot.String()},
		{Name: "Height", Value: fmt.Sprint(header.Height)},
		{Name: "Proposer", Value: proposer},
		newSlotField("Justified slot", header.JustifiedPosition.GetSlot()),
		{Name: "Content", Value: fmt.Sprintf("transfers: %s, operations: %d, evidence: %d", formatCount(len(body.Transfers)), len(body.Operations), len(body.BlockEvidence)+len(body.VoteEvidence))},
	}
	if position := header.Position; position.IsSegment() {
		fields = append(fields, field{
			Name: "Segment", Value: fmt.Sprintf("number %d of view %d; show the whole slot", position.GetNumber(), position.GetView()),
			Query: fmt.Sprint("slot ", position.GetSlot()),
		})
	}
	return fields
}

// selectTransferPage returns nil for a block without transfers.
func (s searcher) selectTransferPage(signed *types.SignedBlock, isFinalized bool) *transferPage {
	body := signed.Body
	transferCount := min(len(body.Transfers), len(body.Results))
	if transferCount == 0 {
		return nil
	}
	result := &transferPage{BlockRoot: signed.Root().String(), Count: (transferCount + transfersPerPage - 1) / transfersPerPage}
	result.Number = min(max(s.pageNumber, 1), result.Count)
	for index := (result.Number - 1) * transfersPerPage; index < min(result.Number*transfersPerPage, transferCount); index++ {
		transfer := body.Transfers[index].Transfer
		row := transferRow{
			ID: transfer.ID().String(), UETR: sdk.UETR(transfer.Reference).String(), Amount: formatMoney(s.config, transfer.Amount),
			Result: "included, not final", Index: index, Sender: transfer.Sender, Recipient: transfer.Recipient,
		}
		if isFinalized { // A result that may be reverted must not look like a settlement (P5).
			status, reason := types.DescribeResult(body.Results[index])
			row.Result = status + " " + reason
		}
		result.Rows = append(result.Rows, row)
	}
	return result
}
