package dashboard

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// numberQueryPattern accepts digits in groups of three, as the page prints them.
var numberQueryPattern = regexp.MustCompile(`^(account|slot|block)? ?(\d+|\d{1,3}(?:,\d{3})+)$`)

// card is one search result.
type card struct {
	Title string
	// Notice explains why there is no result, or what the result does not mean.
	Notice    string
	Fields    []field
	Transfers *transferPage
	// canChange makes the page refresh itself.
	canChange bool
}

// field links to a search for Query, unless that is empty.
type field struct{ Name, Value, Query string }

// searcher answers one query.
type searcher struct {
	ctx    context.Context
	config types.Config
	// core names the members, and may be nil.
	core        *types.StateCore
	clients     []*sdk.Client
	findPayment PaymentFinder
	// pageNumber selects among a block's transfers, from 1.
	pageNumber int
}

// search takes a number as both a slot and an account index, unless "slot" or "account" precedes it.
func (s searcher) search(query string) []card {
	query = strings.ToLower(strings.Join(strings.Fields(query), " "))
	kind, number, isNumber := parseNumberQuery(query)
	uetr, uetrErr := sdk.ParseUETR(query)
	hexText := []byte("0x" + strings.TrimPrefix(query, "0x"))
	var root types.Root
	var id types.TransferID
	rootErr, idErr := root.UnmarshalText(hexText), id.UnmarshalText(hexText)
	switch {
	case rootErr == nil:
		return []card{s.findBlock(sdk.AtRoot(root))}
	case idErr == nil:
		return []card{s.findTransfer(id)}
	case uetrErr == nil:
		return []card{s.findUETR(uetr)}
	case query == string(sdk.Head) || query == string(sdk.Finalized):
		return []card{s.findBlock(sdk.ID(query))}
	case isNumber && kind == "":
		return []card{s.findAccount(number), s.findBlock(sdk.AtSlot(number))}
	case isNumber && kind == "account":
		return []card{s.findAccount(number)}
	case isNumber:
		return []card{s.findBlock(sdk.AtSlot(number))}
	}
	return []card{{Title: "No result", Notice: "Search for “account 7”, “slot 1,024”, a UETR, a whole block root (64 hex digits) or a whole transfer id (96 hex digits)."}}
}

func parseNumberQuery(query string) (kind string, number uint64, isNumber bool) {
	match := numberQueryPattern.FindStringSubmatch(query)
	if match == nil {
		return "", 0, false
	}
	number, err := strconv.ParseUint(strings.ReplaceAll(match[2], ",", ""), 10, 64)
	return match[1], number, err == nil
}

// queryNodes returns the card of the first node that has one, or else one with title and the cause.
func (s searcher) queryNodes(title, notFoundNotice string, fetchCard func(context.Context, *sdk.Client) (card, error)) card {
	var failures error
	for _, client := range s.clients {
		ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
		result, err := fetchCard(ctx, client)
		cancel()
		if err == nil {
			return result
		}
		failures = errors.Join(failures, err)
	}
	switch {
	case errors.Is(failures, sdk.ErrHistoryUnavailable):
		return card{Title: title, Notice: "The nodes do not have that part of the history, so they cannot say what happened in it. Ask a node that keeps all history."}
	case errors.Is(failures, sdk.ErrNotFound) || errors.Is(failures, sdk.ErrTransferNotFound):
		return card{Title: title, Notice: notFoundNotice}
	}
	return card{Title: title, Notice: "No node can answer at the moment. The overview shows each node's problem.", canChange: true}
}

func (s searcher) findAccount(index uint64) card {
	title := fmt.Sprintf("Account %d", index)
	return s.queryNodes(title, "No finalized account has this index.", func(ctx context.Context, client *sdk.Client) (card, error) {
		account, err := client.GetAccount(ctx, index)
		return card{Title: title, Fields: []field{
			{Name: "Finalized balance", Value: formatMoney(s.config, account.Balance)},
			newSlotField("As of slot", account.Slot),
			{Name: "Member", Value: formatMember(s.core, account.Member)},
			{Name: "Nonce", Value: fmt.Sprint(account.Nonce)},
			{Name: "Public key", Value: account.PublicKey.String()},
		}}, err
	})
}

func newSlotField(name string, slot uint64) field {
	return field{name, fmt.Sprint(slot), fmt.Sprintf("slot %d", slot)}
}
