package outbox_test

import (
	"errors"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// manualClient is a bank's own software. It takes each step from the table of answers in docs/bank/signing.md.
type manualClient struct {
	*fixture
	node          *sdk.Client
	payment       outbox.Payment
	checkedHeight uint32
	signed        types.SignedTransfer
}

// findNextStep returns the last cell of the first row that names the answer's error, or else its reason, or else its status.
func (c *manualClient) findNextStep(answer sdk.TransferStatus) string {
	document, err := os.ReadFile("../../docs/bank/signing.md")
	c.requireNoError(err)
	rows := regexp.MustCompile(`(?m)^\|([^|]+)\|[^|]+\|([^|]+)\|$`).FindAllStringSubmatch(string(document), -1)
	for _, name := range []string{string(answer.Code), answer.Reason, string(answer.Status)} {
		if index := slices.IndexFunc(rows, func(row []string) bool { return strings.Contains(row[1], "`"+name+"`") }); index >= 0 {
			return rows[index][2]
		}
	}
	c.t.Fatalf("signing.md has no row for answer=%+v", answer)
	return ""
}

func (c *manualClient) signTransfer() {
	account, err := c.node.GetAccount(c.t.Context(), c.payment.Sender)
	c.requireNoError(err)
	c.signed = sdk.SignTransfer(c.GetAccountKey(c.payment.Sender), types.Transfer{
		Sender: c.payment.Sender, Recipient: c.payment.Recipient, Amount: c.payment.Amount, Nonce: account.Nonce, PreviousHash: account.PreviousHash,
		ExpirySlot: math.MaxUint64, Reference: c.payment.UETR, Writer: sdk.NewWriter(), CheckedHeight: c.checkedHeight,
	}, c.GenesisRoot)
}

// readFeed reports whether the UETR is decided, and otherwise raises checkedHeight.
func (c *manualClient) readFeed() (isDecided bool) {
	chain := c.GetFinalizedChain()
	c.checkedHeight = uint32(chain[len(chain)-1].Block.Header.Height)
	return c.countDecisions(c.payment.UETR) > 0
}

// runStep submits the stored transfer, lets a slot pass, and acts on its status.
func (c *manualClient) runStep() (isFinished bool) {
	answers, err := c.node.SubmitTransfers(c.t.Context(), []types.SignedTransfer{c.signed})
	c.requireNoError(err)
	submission := answers[0]
	c.advanceSlots(2)
	answer, err := c.node.GetTransferStatus(c.t.Context(), c.signed.Transfer.ID())
	if apiError, isAnswer := errors.AsType[*sdk.Error](err); isAnswer {
		answer.Code, err = apiError.Code, nil
	}
	c.requireNoError(err)
	if answer.Code == sdk.ErrTransferNotFound { // The refusal has the cause.
		answer = submission
	}
	switch step := c.findNextStep(answer); {
	case answer.Status == sdk.StatusSettled || strings.Contains(step, "feed") && c.readFeed():
		return true
	case strings.Contains(step, "new UETR"):
		c.payment.UETR = outbox.NewUETR()
		c.signTransfer()
	case strings.Contains(step, "sign it again"):
		c.signTransfer()
	}
	return false
}

func TestClientThatFollowsTheSigningManualPaysOnce(t *testing.T) {
	t.Parallel()
	payment := newPayments(0, 1250, 1)[0]
	payThroughOutbox := func(f *fixture, sender uint64) {
		batch := []outbox.Payment{payment}
		batch[0].Sender = sender
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
	}
	// Each event follows the signature, and precedes the first submission.
	for name, runEvent := range map[string]func(*fixture){
		"none":                   func(*fixture) {},
		"paid_from_same_account": func(f *fixture) { payThroughOutbox(f, 0) },
		"paid_from_other":        func(f *fixture) { payThroughOutbox(f, sdktest.MemberCount) },
		"nonce_used":             func(f *fixture) { f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newPayments(0, 1, 1)) },
		"key_rotated":            func(f *fixture) { f.RotateAccountKey(0); f.advanceSlots(2) },
		"window_turned_over":     func(f *fixture) { f.turnOverWindow(10_000) },
		"paid_and_pruned": func(f *fixture) {
			payThroughOutbox(f, 0)
			f.setEveryBehavior(sdktest.Behavior{EarliestSlot: f.GetFinalizedPosition().GetSlot()})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				client := &manualClient{fixture: f, node: f.Nodes[0].NewClient(), payment: payment}
				client.signTransfer()
				runEvent(f)
				isFinished := false
				for range 5 {
					isFinished = isFinished || client.runStep()
				}
				paid := slices.DeleteFunc(f.listTransfers(), func(item sdk.FeedItem) bool {
					return item.Status != sdk.StatusSettled || item.Amount != payment.Amount || item.Sender > sdktest.MemberCount
				})
				if !isFinished || len(paid) != 1 {
					f.t.Fatalf("is_finished=%t with %d settled transfers, expected true and 1", isFinished, len(paid))
				}
			})
		})
	}
}
