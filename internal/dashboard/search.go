package dashboard

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const maxTransferRows = 50

// card is one search result. Either Problem or Fields is set.
type card struct {
	Title, Problem string
	Fields         []field
	Transfers      []transferRow
}

// field links to a search for Query, unless that is empty.
type field struct{ Name, Value, Query string }

type transferRow struct {
	ID, UETR, Amount, Result string
	Sender, Recipient        uint64
}

// searcher answers one query.
type searcher struct {
	ctx     context.Context
	config  types.Config
	clients []*sdk.Client
}

// search takes a number as both a slot and an account index, unless "slot" or "account" precedes it.
func (s searcher) search(query string) []card {
	query = strings.ToLower(strings.Join(strings.Fields(query), " "))
	kind, numberText, hasKind := strings.Cut(query, " ")
	if !hasKind {
		kind, numberText = "", query
	}
	number, numberErr := strconv.ParseUint(numberText, 10, 64)
	hexText := []byte("0x" + strings.TrimPrefix(query, "0x"))
	var root types.Root
	var id types.TransferID
	switch {
	case root.UnmarshalText(hexText) == nil:
		return []card{s.findBlock(sdk.AtRoot(root))}
	case id.UnmarshalText(hexText) == nil:
		return []card{s.findTransfer(id)}
	case query == string(sdk.Head) || query == string(sdk.Finalized):
		return []card{s.findBlock(sdk.ID(query))}
	case numberErr == nil && kind == "":
		return []card{s.findAccount(number), s.findBlock(sdk.AtSlot(number))}
	case numberErr == nil && kind == "account":
		return []card{s.findAccount(number)}
	case numberErr == nil && (kind == "slot" || kind == "block"):
		return []card{s.findBlock(sdk.AtSlot(number))}
	}
	return []card{{Title: "No result", Problem: fmt.Sprintf("query=%.120q, expected a slot, an account index, a block root (64 hex digits) or a transfer id (96 hex digits). Nodes do not index UETRs.", query)}}
}

// query returns the card of the first node that has one.
func (s searcher) query(title string, fill func(context.Context, *sdk.Client, *card) error) card {
	err := errors.New("no node answers")
	for _, client := range s.clients {
		result := card{Title: title}
		ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
		err = fill(ctx, client, &result)
		cancel()
		if err == nil {
			return result
		}
	}
	switch {
	case errors.Is(err, sdk.ErrTransferNotFound):
		return card{Title: title, Problem: "Not found. Another node may still hold it, so this does not permit paying again."}
	case errors.Is(err, sdk.ErrNotFound):
		return card{Title: title, Problem: "Not found."}
	}
	return card{Title: title, Problem: fmt.Sprintf("%.240s", err)}
}

func (s searcher) findAccount(index uint64) card {
	return s.query(fmt.Sprintf("Account %d", index), func(ctx context.Context, client *sdk.Client, result *card) error {
		account, err := client.GetAccount(ctx, index)
		result.Fields = []field{
			{"Finalized balance", s.formatMoney(account.Balance), ""}, newSlotField("As of slot", account.Slot), {"Member", fmt.Sprint(account.Member), ""},
			{"Nonce", fmt.Sprint(account.Nonce), ""}, {"Public key", account.PublicKey.String(), ""},
		}
		return err
	})
}

func (s searcher) findBlock(id sdk.ID) card {
	return s.query("Block "+string(id), func(ctx context.Context, client *sdk.Client, result *card) error {
		signed, isFinalized, err := client.GetBlock(ctx, id)
		if err != nil {
			return err
		}
		header, body, status := signed.Header, signed.Body, "not finalized; it may be reverted"
		if isFinalized {
			status = "finalized"
		}
		result.Title = fmt.Sprintf("Block at slot %d", header.Slot)
		result.Fields = []field{
			{"Status", status, ""}, {"Time", time.UnixMilli(s.config.SlotStartMs(header.Slot)).UTC().Format(time.DateTime) + " UTC", ""},
			{"Root", signed.Root().String(), ""}, {"Parent", header.ParentRoot.String(), header.ParentRoot.String()}, {"State root", header.StateRoot.String(), ""},
			{"Height", fmt.Sprint(header.Height), ""}, {"Proposer", fmt.Sprintf("group %d", header.Proposer), ""}, newSlotField("Justified slot", header.JustifiedSlot),
			{"Content", fmt.Sprintf("transfers: %d, operations: %d, evidence: %d", len(body.Transfers), len(body.Operations), len(body.BlockEvidence)+len(body.VoteEvidence)), ""},
		}
		for index := range min(len(body.Transfers), len(body.Results), maxTransferRows) {
			row := s.describeTransfer(body.Transfers[index].Transfer)
			// P5: a result is shown only once it is final.
			if row.Result = string(sdk.StatusIncluded); isFinalized {
				status, reason := types.DescribeResult(body.Results[index])
				row.Result = status + " " + reason
			}
			result.Transfers = append(result.Transfers, row)
		}
		return nil
	})
}

func (s searcher) findTransfer(id types.TransferID) card {
	return s.query("Transfer", func(ctx context.Context, client *sdk.Client, result *card) error {
		status, err := client.GetTransferStatus(ctx, id)
		if err != nil {
			return err
		}
		result.Fields = []field{
			{"Status", strings.TrimSpace(string(status.Status) + " " + status.Reason), ""}, {"Id", id.String(), ""},
			newAccountField("Sender", id.Sender()), {"Nonce", fmt.Sprint(id.Nonce()), ""},
		}
		if status.Index == nil {
			return nil
		}
		result.Fields = append(result.Fields, field{"Block", fmt.Sprintf("slot %d", status.BlockSlot), status.BlockRoot.String()})
		if signed, err := client.GetBlockByRoot(ctx, status.BlockRoot); err == nil && *status.Index < uint64(len(signed.Body.Transfers)) {
			row := s.describeTransfer(signed.Body.Transfers[*status.Index].Transfer)
			result.Fields = append(result.Fields, newAccountField("Recipient", row.Recipient), field{"Amount", row.Amount, ""}, field{"UETR", row.UETR, ""})
		}
		return nil
	})
}

func (s searcher) describeTransfer(transfer types.Transfer) transferRow {
	return transferRow{
		ID: transfer.ID().String(), UETR: paymentfile.UETR(transfer.Reference).String(), Amount: s.formatMoney(transfer.Amount),
		Sender: transfer.Sender, Recipient: transfer.Recipient,
	}
}

func (s searcher) formatMoney(minorUnits uint64) string {
	return paymentfile.FormatAmount(minorUnits, s.config.CurrencyDecimals) + " " + string(s.config.Currency[:])
}

func newSlotField(name string, slot uint64) field {
	return field{name, fmt.Sprint(slot), fmt.Sprintf("slot %d", slot)}
}

func newAccountField(name string, account uint64) field {
	return field{name, fmt.Sprint(account), fmt.Sprintf("account %d", account)}
}
