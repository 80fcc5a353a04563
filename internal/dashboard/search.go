package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// numberQueryPattern accepts digits in groups of three, as the page prints them.
var numberQueryPattern = regexp.MustCompile(`^(account|slot|block|position)? ?(\d+|\d{1,3}(?:,\d{3})+)$`)

// abbreviatedRootPattern accepts at least the digits of abbreviateRoot, so that two blocks of the timeline do not match.
var abbreviatedRootPattern = regexp.MustCompile(`^0x[0-9a-f]{10,63}$`)

// card is one search result.
type card struct {
	Title string
	// Notice explains why there is no result, or what the result does not mean.
	Notice string
	// Warning says why the result may be out of date.
	Warning   string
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
	core          *types.StateCore
	clients       []*sdk.Client
	allClients    []*sdk.Client
	forkBlocks    map[types.Root]block
	timelineRoots []types.Root
	findPayment   PaymentFinder
	// pageNumber selects among a block's transfers, from 1.
	pageNumber int
}

// findCards takes a number as both a slot and an account index, unless "slot" or "account" precedes it,
// or it is high enough to be a segment's position.
func (s searcher) findCards(query string) []card {
	query = normalizeQuery(query)
	kind, number, isNumber := parseNumberQuery(query)
	uetr, sender, isUETR := parseUETRQuery(query)
	hexText := []byte("0x" + strings.TrimPrefix(strings.TrimPrefix(query, "block "), "0x"))
	var root types.Root
	var id types.TransferID
	rootErr, idErr := root.UnmarshalText(hexText), id.UnmarshalText(hexText)
	switch {
	case rootErr == nil:
		return []card{s.findBlockByRoot(root)}
	case idErr == nil:
		return []card{s.findTransfer(id)}
	case isUETR:
		return []card{s.findUETR(uetr, sender)}
	case query == string(sdk.Head) || query == string(sdk.Finalized):
		return []card{s.findBlock(sdk.ID(query))}
	case isNumber && number >= types.SegmentBase && kind != "account":
		return []card{s.findSegment(number)}
	case isNumber && kind == "":
		return []card{s.findAccount(number), s.findSlot(number)}
	case isNumber && kind == "account":
		return []card{s.findAccount(number)}
	case isNumber:
		return []card{s.findSlot(number)}
	case abbreviatedRootPattern.Match(hexText):
		return []card{s.findBlockByPrefix(string(hexText))}
	}
	return []card{{Title: "No result", Notice: "Search for “account 7”, “slot 1,024”, a UETR, a block root or a whole transfer id (96 hex digits)."}}
}

func normalizeQuery(query string) string {
	return strings.ToLower(strings.Join(strings.Fields(query), " "))
}

// parseUETRQuery accepts a UETR, optionally after the word "uetr" and before "sender INDEX".
func parseUETRQuery(query string) (uetr sdk.UETR, sender *uint64, isUETR bool) {
	uetrText, senderText, hasSender := strings.Cut(strings.TrimLeft(strings.TrimPrefix(query, "uetr"), ": "), " sender ")
	uetr, err := sdk.ParseUETR(uetrText)
	if err != nil || !hasSender {
		return uetr, nil, err == nil
	}
	index, err := strconv.ParseUint(senderText, 10, 64)
	return uetr, &index, err == nil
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
	case s.ctx.Err() != nil:
		return card{Title: title, Notice: "The nodes have not answered yet. The page keeps asking.", canChange: true}
	case errors.Is(failures, sdk.ErrHistoryUnavailable):
		return card{Title: title, Notice: "The nodes do not have that part of the history, so they cannot say what happened in it. " +
			"Ask a node that keeps all history.", canChange: true}
	case errors.Is(failures, sdk.ErrNotFound) || errors.Is(failures, sdk.ErrTransferNotFound):
		return card{Title: title, Notice: notFoundNotice, canChange: true}
	}
	return card{Title: title, Notice: "No node can answer at the moment. The overview shows each node's problem.", canChange: true}
}

// rankClients calls fetchScore for all clients concurrently, and returns those without an error, by descending score.
func (s searcher) rankClients(clients []*sdk.Client, fetchScore func(context.Context, *sdk.Client) (uint64, error)) []*sdk.Client {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	scores := map[*sdk.Client]uint64{} // Guarded by mutex.
	for _, client := range clients {
		group.Go(func() {
			if score, err := fetchScore(ctx, client); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				scores[client] = score
			}
		})
	}
	group.Wait()
	ranked := slices.DeleteFunc(slices.Clone(clients), func(client *sdk.Client) bool {
		_, hasScore := scores[client]
		return !hasScore
	})
	slices.SortStableFunc(ranked, func(first, second *sdk.Client) int { return cmp.Compare(scores[second], scores[first]) })
	return ranked
}

func (s searcher) findAccount(index uint64) card {
	// A node may have been cut off since the last poll.
	ranked := s.rankClients(s.clients, func(ctx context.Context, client *sdk.Client) (uint64, error) {
		account, err := client.GetAccount(ctx, index)
		return account.Slot, err
	})
	if len(ranked) > 0 {
		s.clients = ranked
	}
	title := fmt.Sprintf("Account %d", index)
	return s.queryNodes(title, "No finalized account has this index.", func(ctx context.Context, client *sdk.Client) (card, error) {
		account, err := client.GetAccount(ctx, index)
		return card{Title: title, canChange: true, Fields: []field{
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
