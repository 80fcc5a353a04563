package api

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxFeedBlocks = 64
	// maxFeedTransfers ends a page early when the blocks are large.
	maxFeedTransfers = 500_000
	// The usual encoded sizes of an answer without a block, and of the members that name one.
	pendingAnswerBytes = 160
	blockMembersBytes  = 128
	// minBulkQueryBytes is the body of a status query with about 1,300 ids.
	minBulkQueryBytes = 128 << 10
)

// objectWriter appends JSON members without reflection: a batch's answer has up to 10,000 objects.
type objectWriter struct{ encoded []byte }

// startObject also writes the comma after an earlier element.
func (w *objectWriter) startObject() {
	if last := w.encoded[len(w.encoded)-1]; last == '}' {
		w.encoded = append(w.encoded, ',')
	}
	w.encoded = append(w.encoded, '{')
}

// endObject replaces the comma after the last member.
func (w *objectWriter) endObject() { w.encoded[len(w.encoded)-1] = '}' }

func (w *objectWriter) addName(name, opening string) {
	w.encoded = append(append(append(append(w.encoded, '"'), name...), `":`...), opening...)
}

// addWord adds a string that needs no escaping, unless it is empty.
func (w *objectWriter) addWord(name, word string) {
	if word != "" {
		w.addName(name, `"`)
		w.encoded = append(append(w.encoded, word...), `",`...)
	}
}

func (w *objectWriter) addNumber(name string, value uint64) {
	w.addName(name, `"`)
	w.encoded = append(strconv.AppendUint(w.encoded, value, 10), `",`...)
}

func (w *objectWriter) addHex(name string, value []byte) {
	w.addName(name, `"0x`)
	w.encoded = append(hex.AppendEncode(w.encoded, value), `",`...)
}

func (w *objectWriter) addBoolean(name string, value bool) {
	w.addName(name, strconv.FormatBool(value))
	w.encoded = append(w.encoded, ',')
}

func (w *objectWriter) addAnswer(answer *pool.Answer, hasID bool) {
	if hasID {
		id := answer.ID.Encode()
		w.addHex("id", id[:])
	}
	w.addWord("error", answer.Error)
	if answer.Status == "" {
		message, _ := json.Marshal(answer.Message) // A string always encodes.
		w.addName("message", string(message)+",")
		switch answer.Error {
		case "nonce_gap":
			w.addNumber("expected_nonce", answer.ExpectedNonce)
			fallthrough
		case "pool_full", "history_unavailable", "syncing", "diverged":
			w.addBoolean("retryable", true)
		default:
			w.addBoolean("retryable", false)
		}
		return
	}
	w.addWord("status", answer.Status)
	w.addWord("reason", answer.Reason)
	w.addBoolean("finalized", answer.IsFinalized)
	if answer.Block != nil {
		w.addNumber("block_slot", answer.Block.Header.Slot)
		w.addHex("block_root", answer.Block.Root[:])
		w.addNumber("index", uint64(answer.Index))
	}
}

// encodeAnswers merges the answers for the well-formed items with the errors of the others.
func encodeAnswers(answers []pool.Answer, malformed map[int]*pool.Answer) []byte {
	itemCount := len(answers) + len(malformed)
	capacity := 16 + pendingAnswerBytes*itemCount
	for index := range answers {
		if answers[index].Block != nil {
			capacity += blockMembersBytes
		}
	}
	writer := objectWriter{append(make([]byte, 0, capacity), `{"data":[`...)}
	for position := range itemCount {
		writer.startObject()
		if itemError := malformed[position]; itemError != nil {
			writer.addAnswer(itemError, false)
		} else {
			writer.addAnswer(&answers[0], true)
			answers = answers[1:]
		}
		writer.endObject()
	}
	return append(writer.encoded, "]}"...)
}

func (c *call) submitTransfers() error {
	if err := c.requireReady(); err != nil {
		return err
	}
	return c.withBody([]string{mediaJSON, mediaSSZ}, func(mediaType string, body []byte) error {
		parsed, err := parseTransfers(mediaType, body)
		if err == nil {
			err = c.requireReady()
		}
		if err == nil {
			err = c.checkRate(len(parsed.items) + len(parsed.malformed))
		}
		if err != nil {
			return err
		}
		answers, err := c.Pool.Submit(parsed.items)
		if c.NoteAcceptance(); err != nil {
			return err
		}
		return c.writeBody(mediaJSON, encodeAnswers(answers, parsed.malformed))
	})
}

func (c *call) lookUpStatuses(ids []types.TransferID) ([]pool.Answer, error) {
	if _, err := c.getFinalizedView(); err != nil {
		return nil, err
	}
	return c.Pool.GetStatuses(ids, c.getNotReadyCode())
}

func (c *call) getStatuses() error {
	return c.withBody([]string{mediaJSON}, func(_ string, body []byte) error {
		encoded, err := c.answerStatusQuery(body)
		if err != nil {
			return err
		}
		return c.writeBody(mediaJSON, encoded)
	})
}

func (c *call) answerStatusQuery(body []byte) ([]byte, error) {
	if len(body) >= minBulkQueryBytes {
		c.bulkQueryMutex.Lock()
		defer c.bulkQueryMutex.Unlock()
	}
	parsed, err := parseIDs(body)
	if err != nil {
		return nil, err
	}
	answers, err := c.lookUpStatuses(parsed.items)
	if err != nil {
		return nil, err
	}
	return encodeAnswers(answers, parsed.malformed), nil
}

func (c *call) getStatus() error {
	var id types.TransferID
	if err := id.UnmarshalText([]byte(c.PathValue("id"))); err != nil {
		return newMalformedError("id: %v", err)
	}
	answers, err := c.lookUpStatuses([]types.TransferID{id})
	if err != nil {
		return err
	}
	answer := &answers[0]
	if answer.Status == "" {
		code := map[string]int{
			"history_unavailable": http.StatusGone, "transfer_not_found": http.StatusNotFound,
			"syncing": http.StatusServiceUnavailable, "diverged": http.StatusServiceUnavailable,
		}[answer.Error]
		return &apiError{code, answer.Error, answer.Message}
	}
	writer := objectWriter{[]byte("{")}
	writer.addAnswer(answer, true)
	writer.endObject()
	return c.writeFlaggedData(json.RawMessage(writer.encoded), answer.IsFinalized)
}

// feedPage is one response of API-FEED-1 in progress.
type feedPage struct {
	objectWriter
	view           *chain.View
	member         uint64
	next           cursor
	remainingCount uint64
}

func (c *call) getFeed() error {
	page := &feedPage{objectWriter: objectWriter{[]byte(`{"data":[`)}}
	var errs [4]error
	page.member, errs[0] = parseNumber("member", c.PathValue("member"))
	page.remainingCount, errs[1] = c.getQueryNumber("limit", 1000, 1, maxBatchItems)
	if query := c.URL.Query(); query.Has("cursor") {
		page.next, errs[2] = parseCursor(query.Get("cursor"))
	}
	page.view, errs[3] = c.getFinalizedView()
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if memberCount := len(page.view.FinalizedState.Members); page.member >= uint64(memberCount) {
		return newNotFoundError("member=%d, expected below %d", page.member, memberCount)
	}
	if page.next.slot == 0 {
		page.next = cursor{slot: 1} // The genesis block has no transfers.
	}
	finalizedSlot := page.view.Finalized.Header.Slot
	if page.next.slot <= finalizedSlot {
		if err := c.fillFeed(page, finalizedSlot); err != nil {
			return err
		}
	}
	page.encoded = append(page.encoded, "],"...)
	page.addBoolean("finalized", true)
	page.addBoolean("execution_optimistic", false)
	page.addWord("next_cursor", page.next.String())
	page.addBoolean("is_complete", page.next.slot > finalizedSlot)
	page.endObject()
	return c.writeBody(mediaJSON, page.encoded)
}

func (c *call) fillFeed(page *feedPage, finalizedSlot uint64) error {
	release, err := limits.Acquire(c.Context(), c.feedSlots)
	if err != nil {
		return newError(http.StatusTooManyRequests, "rate_limited", "%d other feed pages are being read", maxRunningFeeds)
	}
	defer release()
	entries, err := c.Chain.Tree.ListBlocks(page.next.slot, finalizedSlot, maxFeedBlocks)
	examinedCount := 0
	for _, entry := range entries {
		if page.remainingCount == 0 || examinedCount >= maxFeedTransfers {
			break
		}
		encoded, err := c.Chain.Tree.ReadEncodedBlock(entry)
		if err != nil {
			return err
		}
		transfers, results := types.SliceTransfers(encoded)
		page.addBlock(entry, transfers, results)
		examinedCount += len(results)
	}
	return err
}

func (p *feedPage) addBlock(entry *chain.Entry, transfers, results []byte) {
	if p.next.slot != entry.Header.Slot {
		p.next = cursor{slot: entry.Header.Slot}
	}
	isOwned := func(account uint64) bool { return p.view.FinalizedState.Accounts.Get(account).Member == p.member }
	var positions []int
	var matches []types.SignedTransfer
	for ; p.next.index < uint64(len(results)) && p.remainingCount > 0; p.next.index++ {
		signed, result := types.DecodeTransfer(transfers[p.next.index*types.SignedTransferBytes:]), results[p.next.index]
		if isOwned(signed.Transfer.Sender) || result != types.ResultExpired && result != types.ResultUnknownRecipient && isOwned(signed.Transfer.Recipient) {
			positions, matches = append(positions, int(p.next.index)), append(matches, signed)
			p.remainingCount--
		}
	}
	if p.remainingCount > 0 {
		p.next = cursor{slot: entry.Header.Slot + 1}
	}
	for index, hash := range types.HashTransfers(matches) {
		transfer, position := &matches[index].Transfer, positions[index]
		answer := pool.NewFinalAnswer(types.TransferID{Sender: transfer.Sender, Nonce: transfer.Nonce, Hash: hash}, results[position], entry, position)
		p.startObject()
		p.addNumber("sender", transfer.Sender)
		p.addNumber("recipient", transfer.Recipient)
		p.addNumber("amount", transfer.Amount)
		p.addNumber("nonce", transfer.Nonce)
		p.addHex("previous_hash", transfer.PreviousHash[:])
		p.addNumber("expiry_slot", transfer.ExpirySlot)
		p.addHex("reference", transfer.Reference[:])
		p.addAnswer(&answer, true)
		p.endObject()
	}
}

func (c *call) submitOperation() error {
	if err := c.requireReady(); err != nil {
		return err
	}
	return c.withBody([]string{mediaSSZ}, func(_ string, body []byte) error {
		signed, err := types.Decode[types.SignedOperation](body)
		if err != nil {
			return newMalformedError("%v", err)
		}
		root := types.ComputeRoot(&signed.Operation)
		if err := c.SubmitOperation(body, root); err != nil {
			return newError(http.StatusBadRequest, types.GetCode(err), "%v", err)
		}
		return c.writeData(object{"root": root})
	})
}
