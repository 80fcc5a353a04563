package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// finalityDelay after its slot's start, runFastSlots finalizes each block.
const finalityDelay = 200 * time.Millisecond

func (f *fixture) runFastSlots() (stop func()) {
	return f.RunSlots(func(int) {
		f.AddBlock()
		time.Sleep(finalityDelay)
		f.FinalizeHead()
	})
}

// requestLog is a transport that records the paths and the number of submitted transfers.
type requestLog struct {
	next           http.RoundTripper
	mutex          sync.Mutex
	paths          []string
	submittedCount int64
}

func (l *requestLog) RoundTrip(request *http.Request) (*http.Response, error) {
	l.mutex.Lock()
	l.paths = append(l.paths, request.URL.Path)
	if request.URL.Path == "/puddlewick/v1/transfers" {
		l.submittedCount += request.ContentLength / 128
	}
	l.mutex.Unlock()
	return l.next.RoundTrip(request)
}

func (l *requestLog) countRequests(pathPart string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Count(strings.Join(l.paths, "\n"), pathPart)
}

// payStream calls Pay for one payment every interval, concurrently, and returns the longest wait.
func (f *fixture) payStream(box *outbox.Outbox, batch []outbox.Payment, interval time.Duration) ([]outbox.Result, time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Second)
	defer cancel()
	results, latencies := make([]outbox.Result, len(batch)), make([]time.Duration, len(batch))
	var callers sync.WaitGroup
	for index, payment := range batch {
		callers.Go(func() {
			startedAt := time.Now()
			result, err := box.Pay(ctx, payment)
			if err != nil {
				f.t.Error(err)
			}
			results[index], latencies[index] = result, time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	callers.Wait()
	return results, slices.Max(latencies)
}

func TestConcurrentCallsShareRequestsAndLearnResultsAtOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		log, stop := &requestLog{next: f.Network}, f.runFastSlots()
		batch := slices.Concat(newPayments(0, 0, 100), newPayments(4, 100, 100))
		results, latency := f.payStream(f.openThrough(f.newPath(), 0, log), slices.Concat(batch, batch), 0)
		stop()
		submissionCount, blockCount := log.countRequests("/v1/transfers"), log.countRequests("/blocks/")
		if latency != time.Second+finalityDelay || submissionCount > 4 || blockCount != 1 {
			f.t.Errorf("latency=%s with %d submissions and %d block downloads, expected the time of finality with a few and 1", latency, submissionCount, blockCount)
		}
		f.requirePaidOnce(results)
	})
}

func TestSecondOutboxProgressesBesideABusyOne(t *testing.T) {
	t.Parallel()
	for node, limit := range []time.Duration{1300 * time.Millisecond, 3300 * time.Millisecond} {
		t.Run(fmt.Sprint("node=", node), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.Nodes[1].SetBehavior(sdktest.Behavior{LosesRaces: true})
				stop := f.runFastSlots()
				busy, second := f.openOutbox(f.newPath(), 0), f.openOutbox(f.newPath(), node)
				var stream sync.WaitGroup
				var busyResults []outbox.Result
				var busyLatency time.Duration
				stream.Go(func() { busyResults, busyLatency = f.payStream(busy, newPayments(0, 0, 150), 130*time.Millisecond) })
				time.Sleep(3100 * time.Millisecond)
				results, latency := f.payStream(second, newPayments(0, 1000, 12), 770*time.Millisecond)
				stream.Wait()
				stop()
				if max(latency, busyLatency) > limit {
					f.t.Errorf("the outboxes waited up to %s and %s, expected at most %s", busyLatency, latency, limit)
				}
				f.requirePaidOnce(slices.Concat(results, busyResults))
			})
		})
	}
}

func TestTakeoverLosesAtMostOneSlot(t *testing.T) {
	t.Parallel()
	for node := range 2 {
		runFixture(t, func(f *fixture) {
			f.Nodes[1].SetBehavior(sdktest.Behavior{LosesRaces: true})
			stop := f.runFastSlots()
			dead, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 20)
			f.sendUntilAcknowledged(dead, batch[:10])
			f.requireNoError(dead.Close())
			slices.Reverse(batch)
			results, latency := f.payStream(f.openOutbox(f.newPath(), node), batch, 10*time.Millisecond)
			stop()
			if limit := time.Duration(1+node)*time.Second + finalityDelay; latency > limit {
				f.t.Errorf("node=%d: latency=%s, expected at most %s", node, latency, limit)
			}
			f.requirePaidOnce(results)
		})
	}
}

// The node reports a conflict, and a queue with a transfer that the account never signed.
func TestInventedQueueIsNeverSignedOrContinued(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		invented := types.SignedTransfer{Transfer: types.Transfer{Recipient: 3, Amount: 777, ExpirySlot: 1000, Reference: [16]byte{9}}}
		f.inventQueue(invented)
		f.sendUntilFinalized(f.openWith(f.newPath(), outbox.Options{Testing: outbox.Testing{OnSigned: func(signed types.SignedTransfer, _ types.TransferID) {
			if signed.Transfer.Nonce != 0 || signed.Transfer.Amount != 1 {
				f.t.Errorf("the outbox signed %+v", signed.Transfer)
			}
		}}}), newPayments(0, 0, 1))
	})
}

func TestUnusableNodeIsLeftWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for name, behavior := range map[string]sdktest.Behavior{
		"paused": {IsPaused: true}, "down": {IsDown: true}, "syncing": {IsSyncing: true}, "rate limited": {IsRateLimited: true},
		"refusing": replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"unknown_sender"`),
		"full":     replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"pool_full"`),
	} {
		for _, isFirstRequest := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " isFirstRequest=", isFirstRequest), func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					box := f.openOutbox(f.newPath(), 0)
					if !isFirstRequest {
						f.sendUntilFinalized(box, newPayments(0, 0, 1))
					}
					f.Nodes[0].SetBehavior(behavior)
					f.Nodes[1].SetBehavior(behavior)
					startedAt := time.Now()
					f.sendUntilAcknowledged(box, newPayments(0, 1, 1))
					if elapsed := time.Since(startedAt); elapsed > 2*time.Second {
						f.t.Errorf("the acknowledgement took %s, expected at most 2s", elapsed)
					}
				})
			})
		}
	}
}

func TestIdleOutboxNeedsNoHistory(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.newPath()
		first := f.openOutbox(path, 0)
		f.sendUntilFinalized(first, newPayments(0, 0, 3))
		f.requireNoError(first.Close())
		f.advanceSlots(80)
		// A new outbox reads the member's one block, and those since the checkpoint.
		log := &requestLog{next: f.Network}
		fresh := f.openThrough(f.newPath(), 0, log)
		results, err := fresh.Check(f.t.Context(), newPayments(0, 0, 1))
		f.requireNoError(errors.Join(err, fresh.Close()))
		if count := log.countRequests("/blocks/"); !results[0].Finalized || count > int(f.Config.SlotsPerEpoch)+8 {
			f.t.Errorf("result=%+v after %d block downloads, expected a final one after a few", results[0], count)
		}
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 70})
		f.Nodes[2].SetBehavior(sdktest.Behavior{IsDown: true})
		f.sendUntilFinalized(f.openOutbox(path, 0), newPayments(0, 0, 5))
	})
}

func TestDeliveryOutlastsAnOutageAndABackfill(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 0, 3)
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch[:2])
		f.advanceSlots(30)
		f.setEveryBehavior(sdktest.Behavior{IsDown: true})
		stop := f.RunSlots(func(count int) {
			f.setEveryBehavior(sdktest.Behavior{IsDown: count < 5, IsBackfilling: true, EarliestSlot: uint64(max(35-count, 0))})
			f.Advance()
		})
		results, err := f.trySend(f.openOutbox(f.newPath(), 0), batch, outbox.StageFinalized)
		stop()
		f.requireNoError(err)
		f.requirePaidOnce(results)
	})
}

func TestLongQueueIsNotSubmittedAgain(t *testing.T) {
	t.Parallel()
	runOnBothVersions(t, func(f *fixture) {
		path, log := f.newPath(), &requestLog{next: f.Network}
		f.sendUntilAcknowledged(f.openOutbox(path, 0), newPayments(0, 0, 300))
		second := f.openThrough(path, 0, log)
		f.sendUntilAcknowledged(second, newPayments(0, 300, 1))
		f.requireNoError(second.Close())
		if log.submittedCount != 1 {
			f.t.Errorf("%d transfers were submitted, expected 1", log.submittedCount)
		}
	})
}

func TestLookupFindsBothDirectionsAndNeverPays(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 1, 2) // To the accounts of members 1 and 2.
		sender := f.openOutbox(f.newPath(), 0)
		f.sendUntilFinalized(sender, batch[:1])
		_, err := sender.Enqueue(f.t.Context(), batch[1:])
		f.requireNoError(err)
		defer f.runHealthySlots()()
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
		defer cancel()
		_, waitError := sender.WaitFor(ctx, batch[1:], outbox.StageAcknowledged)
		if results, err := sender.Lookup(f.t.Context(), batch[1].UETR); waitError == nil ||
			err != nil || results[0].Status != sdk.StatusPending || !results[0].IsOutgoing {
			f.t.Errorf("results=%+v and errors %v and %v, expected a payment that stays queued", results, waitError, err)
		}

		receiver := f.openWith(f.newPath(), outbox.Options{Members: []uint64{1}})
		results, err := receiver.Lookup(f.t.Context(), batch[0].UETR)
		if err != nil || len(results) != 1 || results[0].Payment != batch[0] ||
			results[0].Status != sdk.StatusSettled || results[0].IsOutgoing || !results[0].IsIncoming {
			f.t.Fatalf("results=%+v and error=%v, expected the settled incoming payment", results, err)
		}
		if _, err := receiver.Lookup(f.t.Context(), batch[1].UETR); !errors.Is(err, outbox.ErrUnknownUETR) {
			f.t.Errorf("error=%v, expected ErrUnknownUETR", err)
		}
		for digest, expected := range []error{nil, outbox.ErrConflict} {
			batch[0].Digest[0] = byte(digest + 1)
			if err := receiver.BindDigests(f.t.Context(), batch[:1]); !errors.Is(err, expected) {
				f.t.Errorf("digest=%d gave error=%v, expected %v", digest+1, err, expected)
			}
		}
	})
}

func TestDeliverAllResumesTheQueue(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 0, 3)
		_, err := f.openOutbox(path, 0).Enqueue(f.t.Context(), batch)
		f.requireNoError(err)
		stop := f.runFastSlots()
		results, err := f.openWith(path, outbox.Options{DeliverAll: true}).WaitFor(f.t.Context(), batch, outbox.StageFinalized)
		stop()
		f.requireNoError(err)
		f.requirePaidOnce(results)
	})
}

func TestNewAccountIsUsableOnceItsOpeningIsFinalized(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.newPath()
		f.ApplyOperation(2, types.OpenAccounts{PublicKeys: []types.EdKey{f.Genesis.Accounts[2].PublicKey}})
		batch := []outbox.Payment{{UETR: outbox.UETR{1}, Recipient: sdktest.AccountCount, Amount: 9}}
		if _, err := f.openOutbox(path, 0).Enqueue(f.t.Context(), batch); !errors.Is(err, outbox.ErrUnknownAccount) {
			f.t.Fatalf("error=%v, expected ErrUnknownAccount while a reorg can give the index to another member", err)
		}
		f.FinalizeHead()
		f.sendUntilFinalized(f.openOutbox(path, 0), batch)
		for number := range 2 {
			f.sendUntilFinalized(f.openOutbox(path, 0), newPayments(sdktest.AccountCount, number, 1))
		}
	})
}

func TestCloseFailsWaitingCalls(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 3)
		f.sendUntilAcknowledged(box, batch)
		var callers sync.WaitGroup
		for _, payment := range batch {
			callers.Go(func() {
				_, err := box.Pay(context.Background(), payment)
				if !errors.Is(err, outbox.ErrClosed) {
					f.t.Errorf("error=%v, expected ErrClosed", err)
				}
			})
		}
		synctest.Wait()
		f.requireNoError(box.Close())
		callers.Wait()
	})
}
