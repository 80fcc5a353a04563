package dashboard

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	transfersPerPage = 100
	noBlockNotice    = "The chain has no such block."
)

// transferPage is one page of a block's transfers. Number counts from 1.
type transferPage struct {
	Query         string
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
		result.Title = "Block at slot " + formatPosition(fork.Position)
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

func (s searcher) findSegment(encodedPosition uint64) card {
	if encodedPosition >= types.MaxSlot {
		return card{Title: "No result", Notice: noBlockNotice}
	}
	return s.findBlock(sdk.AtPosition(types.DecodePosition(encodedPosition)))
}

func (s searcher) findBlockByPrefix(prefix string) card {
	index := slices.IndexFunc(s.timelineRoots, func(root types.Root) bool { return strings.HasPrefix(root.String(), prefix) })
	if index < 0 {
		const notice = "No recent block's root begins with these digits. Search for a whole block root (64 hex digits) or a whole transfer id (96)."
		return card{Title: "No result", Notice: notice}
	}
	return s.findBlockByRoot(s.timelineRoots[index])
}

// findSlot shows the slot's whole block. Even after a finalized segment it can grow, until the slot is closed.
func (s searcher) findSlot(slot uint64) card {
	return s.queryNodes(fmt.Sprint("Block ", slot), noBlockNotice, func(ctx context.Context, client *sdk.Client) (card, error) {
		header, err := client.GetHeader(ctx, sdk.AtSlot(slot))
		if err != nil {
			return card{}, err
		}
		if header.Header.Position.IsSegment() {
			return s.fetchSegmentsCard(ctx, client, slot)
		}
		return s.fetchBlockCard(ctx, client, sdk.AtSlot(slot))
	})
}

func (s searcher) fetchBlockCard(ctx context.Context, client *sdk.Client, id sdk.ID) (card, error) {
	signed, isFinalized, err := client.GetBlock(ctx, id)
	if err != nil {
		return card{}, err
	}
	var finalized types.Position
	if isFinalized {
		finalized = signed.Header.Position
	}
	return card{
		Title: "Block at slot " + formatPosition(signed.Header.Position), Fields: s.describeBlock(signed, isFinalized),
		Transfers: s.selectTransferPage(signed.Root().String(), []types.SignedBlock{*signed}, finalized), canChange: !isFinalized,
	}, nil
}

func (s searcher) fetchSegmentsCard(ctx context.Context, client *sdk.Client, slot uint64) (card, error) {
	// The status comes first: a later head's chain contains its finalized block, and an earlier one need not.
	status, err := client.GetSyncStatus(ctx)
	if err != nil {
		return card{}, err
	}
	segments, isClosed, err := client.GetSegments(ctx, slot)
	if err != nil {
		return card{}, err
	}
	statusText, finalized := "not closed; segments may be added, and those that are not finalized may be reverted", status.FinalizedPosition
	if isClosed {
		statusText, finalized = "finalized", types.NewPlainPosition(slot+1)
	}
	fields := []field{{Name: "Status", Value: statusText}, {Name: "Time", Value: formatSlotTime(s.config, slot)}}
	for index, segment := range segments {
		quantity := formatQuantity(len(segment.Body.Transfers), "transfer")
		content := fmt.Sprintf("%s, %s, %s", abbreviateRoot(segment.Root()), quantity, s.describeProposer(segment.Header))
		if segment.Header.Position.IsAfter(finalized) {
			content += ", not finalized"
		}
		fields = append(fields, field{Name: fmt.Sprint("Segment ", index+1), Value: content, Query: segment.Root().String()})
	}
	transfers := s.selectTransferPage(fmt.Sprint("slot ", slot), segments, finalized)
	return card{Title: fmt.Sprintf("Block at slot %d", slot), Fields: fields, Transfers: transfers, canChange: !isClosed}, nil
}

func (s searcher) describeProposer(header types.BlockHeader) string {
	proposer := fmt.Sprintf("group %d", header.Proposer)
	if header.Position.GetView() > 0 {
		proposer = "backup " + proposer
	}
	if s.core != nil && header.Proposer < uint64(len(s.core.Groups)) {
		proposer += " of " + formatMember(s.core, s.core.Groups[header.Proposer].Member)
	}
	return proposer
}

func (s searcher) describeBlock(signed *types.SignedBlock, isFinalized bool) []field {
	header, body := signed.Header, signed.Body
	status := "not finalized; it may be reverted"
	if isFinalized {
		status = "finalized"
	}
	fields := []field{
		{Name: "Status", Value: status},
		{Name: "Time", Value: formatSlotTime(s.config, header.Position.GetSlot())},
		{Name: "Root", Value: signed.Root().String()},
		{Name: "Parent", Value: header.ParentRoot.String(), Query: header.ParentRoot.String()},
		{Name: "State root", Value: header.StateRoot.String()},
		{Name: "Height", Value: fmt.Sprint(header.Height)},
		{Name: "Proposer", Value: s.describeProposer(header)},
		newSlotField("Justified slot", header.JustifiedPosition.GetSlot()),
		{Name: "Content", Value: fmt.Sprintf("transfers: %s, operations: %d, evidence: %d",
			formatCount(len(body.Transfers)), len(body.Operations), len(body.BlockEvidence)+len(body.VoteEvidence))},
	}
	if position := header.Position; position.IsSegment() {
		fields = append(fields, field{
			Name: "Segment", Value: fmt.Sprintf("number %d of view %d; show the whole slot", position.GetNumber(), position.GetView()),
			Query: fmt.Sprint("slot ", position.GetSlot()),
		})
	}
	return fields
}

// selectTransferPage numbers the transfers across segments, of which those up to finalized are final. It returns nil if there is none.
func (s searcher) selectTransferPage(query string, segments []types.SignedBlock, finalized types.Position) *transferPage {
	countTransfers := func(body types.BlockBody) int { return min(len(body.Transfers), len(body.Results)) }
	transferCount := 0
	for _, segment := range segments {
		transferCount += countTransfers(segment.Body)
	}
	if transferCount == 0 {
		return nil
	}
	result := &transferPage{Query: query, Count: (transferCount + transfersPerPage - 1) / transfersPerPage}
	result.Number = min(max(s.pageNumber, 1), result.Count)
	pageStart, segmentStart := (result.Number-1)*transfersPerPage, 0
	for _, segment := range segments {
		for index := max(pageStart-segmentStart, 0); index < countTransfers(segment.Body) && len(result.Rows) < transfersPerPage; index++ {
			transfer := segment.Body.Transfers[index].Transfer
			row := transferRow{
				ID: transfer.ID().String(), UETR: sdk.UETR(transfer.Reference).String(), Amount: formatMoney(s.config, transfer.Amount),
				Result: "included, not final", Index: segmentStart + index,
			}
			row.Sender, row.Recipient = transfer.GetAccounts(segment.Header.Position)
			if !segment.Header.Position.IsAfter(finalized) { // A result that may be reverted must not look like a settlement (P5).
				status, reason := types.DescribeResult(segment.Body.Results[index])
				row.Result = status + " " + reason
			}
			result.Rows = append(result.Rows, row)
		}
		segmentStart += countTransfers(segment.Body)
	}
	return result
}
