package outbox_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// replaceInResponses makes a node rewrite its responses to the paths that contain pathPart.
func replaceInResponses(pathPart, pattern, replacement string) sdktest.Behavior {
	expression := regexp.MustCompile(pattern)
	return sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if !strings.Contains(path, pathPart) {
			return body
		}
		return expression.ReplaceAll(body, []byte(replacement))
	}}
}

// A bank repeats a rejected payment under a new UETR, so a false rejection pays twice.
func TestFalseRejectionIsNotAResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.Nodes[0].SetBehavior(replaceInResponses("/members/", `"status":"settled"`, `"status":"rejected","reason":"insufficient_funds"`))
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newPayments(0, 0, 3))
	})
}

func TestSettlementOfAWithheldTransferIsNotAResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(3)
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 1, 1)
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		f.sendUntilAcknowledged(box, batch)
		f.advanceSlots(2)
		transfer := types.Transfer{Recipient: batch[0].Recipient, Amount: batch[0].Amount, ExpirySlot: math.MaxUint64, Reference: batch[0].UETR}
		item, err := json.Marshal(sdk.NewFeedItem(transfer, f.GetFinalizedChain()[3].Block.Header, 0, types.ResultSettled))
		f.requireNoError(err)
		behavior := replaceInResponses("/members/", `"data":\[\]`, `"data":[`+string(item)+`]`)
		behavior.WithholdsTransfers = true
		f.Nodes[0].SetBehavior(behavior)
		f.sendUntilFinalized(box, batch)
		f.sendUntilFinalized(box, newPayments(0, 2, 1))
	})
}

func TestUnfinalizedAnswerIsNeverReportedAsAResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.Nodes[0].SetBehavior(replaceInResponses("/v1/transfers", `"status":"pending"`, `"status":"rejected"`))
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 1)
		_, err := box.Enqueue(f.t.Context(), batch)
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
		defer cancel()
		if results, _ := box.Deliver(ctx, batch, outbox.StageFinalized, nil); results[0].Status != sdk.StatusPending {
			f.t.Fatalf("status=%s after a timeout, expected pending", results[0].Status)
		}
	})
}

func TestWrongMemberOfASenderIsCorrected(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.Nodes[0].SetBehavior(replaceInResponses("/accounts/", `"member":"0"`, `"member":"3"`))
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 2)
		f.sendUntilAcknowledged(box, batch)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.sendUntilFinalized(box, batch)
	})
}

// Only the history shows that another account of the member has paid the UETR.
func TestHistoryThatANodeKeepsIsNotSkipped(t *testing.T) {
	t.Parallel()
	for name, behavior := range map[string]sdktest.Behavior{"down": {IsDown: true}, "pruned_less": {EarliestSlot: 3}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.advanceSlots(4)
				batch := newPayments(0, 1, 1)
				f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
				f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 8})
				f.Nodes[1].SetBehavior(sdktest.Behavior{EarliestSlot: 8})
				f.Nodes[2].SetBehavior(behavior)
				box := f.openOutbox(f.newPath(), 0)
				batch[0].Sender = sdktest.MemberCount
				ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
				defer cancel()
				if _, err := box.Enqueue(ctx, batch); err == nil {
					f.t.Fatal("a paid UETR was accepted for another account")
				}
				f.Nodes[2].SetBehavior(sdktest.Behavior{})
				if _, err := box.Enqueue(f.t.Context(), batch); !errors.Is(err, outbox.ErrConflict) {
					f.t.Fatalf("error=%v, expected ErrConflict", err)
				}
			})
		})
	}
}

func TestNodeThatWithholdsProofsIsLeft(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(3)
		oldProof, _, err := f.Nodes[0].NewClient().GetBytes(f.t.Context(), "/puddlewick/v1/finality_proofs/latest")
		f.requireNoError(err)
		f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if strings.Contains(path, "/finality_proofs/") {
				return oldProof
			}
			return body
		}})
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newPayments(0, 0, 3))
	})
}

func TestAlteredBlockIsNotAResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if strings.Contains(path, "/blocks/") {
				body[len(body)-1] = types.ResultInsufficientFunds
			}
			return body
		}})
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newPayments(0, 0, 3))
	})
}

// A new outbox finds old blocks through the feed. The checkpoint's nonces show what that omits.
func TestOmissionFromOldHistoryIsDetected(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 0, 1)
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
		f.advanceSlots(40)
		f.Nodes[0].SetBehavior(replaceInResponses("/members/", `"data":\[.*\]`, `"data":[]`))
		results, err := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}}).Lookup(f.t.Context(), batch[0].UETR)
		f.requireNoError(err)
		f.requirePaidOnce(results)
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
	})
}

// A node that could choose the order of the queue could search the orders for a collision of previous_hash.
func TestNodeCannotReorderTheQueue(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 0, 3)
		last := batch[2]
		unsigned := types.SignedTransfer{Transfer: types.Transfer{Recipient: last.Recipient, Amount: last.Amount, ExpirySlot: math.MaxUint64, Reference: last.UETR}}
		f.inventQueue(unsigned)
		for index, result := range f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch) {
			if result.ID.Nonce() != uint64(index) {
				f.t.Errorf("payment %d has nonce=%d, expected the order of the batch", index, result.ID.Nonce())
			}
		}
	})
}

// inventQueue makes node 0 answer every submission with a conflict, and show invented as the sender's queue.
func (f *fixture) inventQueue(invented types.SignedTransfer) {
	reportConflict := replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"nonce_conflict"`).AlterResponse
	f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, AlterResponse: func(path string, body []byte) []byte {
		if strings.HasSuffix(path, "/queue") {
			return ssz.MarshalUnchecked(&invented)
		}
		return reportConflict(path, body)
	}})
}

// The node reports a rotation to a key of its own, and then a head block with a transfer under that key.
func TestReportedKeyDoesNotAuthenticateTransfers(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		fork := sdktest.NewNetwork(1, 1)
		fork.RotateAccountKey(0)
		invented := sdk.SignTransfer(fork.GetAccountKey(0), types.Transfer{Recipient: 3, Amount: 777, ExpirySlot: 1000}, f.GenesisRoot)
		_, err := fork.Nodes[0].NewClient().SubmitTransfers(f.t.Context(), []types.SignedTransfer{invented})
		f.requireNoError(err)
		keys := &keysWithout{Keys: f.Network}
		keys.hidden.Store(types.EdKey(fork.GetAccountKey(0)[32:]))
		f.keys = keys
		box, batch := f.openWith(f.newPath(), outbox.Options{Nodes: fork.NewPool(0, fork)}), newPayments(0, 0, 1)
		before, err := f.trySend(box, batch, outbox.StageAcknowledged)
		if !errors.Is(err, sdk.ErrKeyNotFound) {
			f.t.Fatalf("error=%v, expected ErrKeyNotFound", err)
		}
		fork.AddBlock()
		time.Sleep(time.Second)
		if after, err := box.Lookup(f.t.Context(), batch[0].UETR); err != nil || after[0].ID != before[0].ID {
			f.t.Errorf("results=%+v and error=%v, expected the payment to keep id=%s", after, err, before[0].ID)
		}
	})
}

// No block comes, so only the refusal itself can make the outbox leave the node.
func TestNodeThatRefusesAValidTransferIsLeftAtOnce(t *testing.T) {
	t.Parallel()
	for _, code := range []sdk.Code{sdk.ErrNonceConflict, sdk.ErrWrongPreviousHash, sdk.ErrNonceReused, sdk.ErrHistoryUnavailable} {
		t.Run(string(code), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				box := f.openOutbox(f.newPath(), 0)
				f.sendUntilFinalized(box, newPayments(0, 0, 1))
				behavior := replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"`+string(code)+`"`)
				refuse := behavior.AlterResponse
				behavior.AlterResponse = func(path string, body []byte) []byte {
					if strings.HasSuffix(path, "/queue") {
						return nil
					}
					return refuse(path, body)
				}
				f.Nodes[0].SetBehavior(behavior)
				startTime := time.Now()
				f.sendUntilAcknowledged(box, newPayments(0, 1, 1))
				if duration := time.Since(startTime); duration > 400*time.Millisecond {
					f.t.Errorf("the acknowledgement took %s, expected at most 400ms", duration)
				}
			})
		})
	}
}
