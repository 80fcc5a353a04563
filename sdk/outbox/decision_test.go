package outbox_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const (
	decisionUETRCount  = 16
	decisionExpirySlot = 200
)

// decisionSchedule asks several outboxes of member 0 about the same UETRs through every entry point, and collects their final answers.
type decisionSchedule struct {
	*fixture
	random  *rand.Rand
	options outbox.Options
	calls   sync.WaitGroup

	mutex sync.Mutex
	// answers has, for each request, an entry point that has given each final answer.
	answers map[outbox.Payment]map[string]string
}

// newRequest has one of two sending accounts. An odd number has one of two digests, so only for an even one do the terms show what was paid.
func newRequest(number, variant int) outbox.Payment {
	payment := newPayments(uint64(variant/2*sdktest.MemberCount), number, 1)[0]
	payment.Recipient, payment.Digest = 1, outbox.Digest{byte(1 + variant%2*(number%2))}
	return payment
}

func newInstantRequest(request outbox.Payment) outbox.InstantPayment {
	request.ExpirySlot = decisionExpirySlot
	return outbox.NewInstantPayment(request)
}

func (s *decisionSchedule) addAnswer(request outbox.Payment, entryPoint, answer string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.answers[request] == nil {
		s.answers[request] = map[string]string{}
	}
	s.answers[request][answer] = entryPoint
}

func (s *decisionSchedule) addResults(request outbox.Payment, entryPoint string, results []outbox.Result, err error) {
	switch {
	case errors.Is(err, outbox.ErrConflict) || err == nil && results[0].Reason == outbox.ReasonConflict:
		s.addAnswer(request, entryPoint, outbox.ReasonConflict)
	case err == nil && results[0].Finalized && results[0].Status != outbox.StatusUnverified:
		s.addAnswer(request, entryPoint, string(results[0].Status))
	}
}

func (s *decisionSchedule) addOutcome(request outbox.Payment, outcome outbox.InstantOutcome, err error) {
	answers := map[outbox.InstantState]string{outbox.InstantSettled: "settled", outbox.InstantRejected: "expired", outbox.InstantConflict: outbox.ReasonConflict}
	if answer, isFinal := answers[outcome.State]; isFinal && err == nil {
		s.addAnswer(request, "WaitForPayerOutcome", answer)
	}
}

// callEntryPoint returns after a final answer or timeout. Any other error is no answer.
func (s *decisionSchedule) callEntryPoint(box *outbox.Outbox, entryPoint int, request outbox.Payment, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	switch entryPoint {
	case 0:
		results, err := box.Check(ctx, []outbox.Payment{request})
		s.addResults(request, "Check", results, err)
	case 1:
		outcome, err := box.WaitForPayerOutcome(ctx, newInstantRequest(request), deadline)
		s.addOutcome(request, outcome, err)
	case 2:
		results, err := box.WaitFor(ctx, []outbox.Payment{request}, outbox.StageFinalized)
		s.addResults(request, "WaitFor", results, err)
	case 3:
		if results, _ := box.Lookup(ctx, request.UETR); len(results) > 0 && results[0].Reason == outbox.ReasonConflict {
			s.t.Errorf("Lookup has result=%+v, expected no conflict without a request", results[0])
		}
	case 4:
		if box.Cancel(ctx, request.UETR, request.Sender+2*sdktest.MemberCount) != nil {
			return
		}
		if result, _ := box.WaitForDecision(ctx, request.UETR, request.Sender, deadline); result.Reason == outbox.ReasonConflict {
			s.t.Errorf("WaitForDecision has result=%+v, expected no conflict without a request", result)
		}
	case 5:
		if box.EnqueueInstant(ctx, newInstantRequest(request), 7) == nil {
			s.callEntryPoint(box, 1, request, timeout)
		}
	default:
		result, err := box.Pay(ctx, request)
		s.addResults(request, "Pay", []outbox.Result{result}, err)
	}
}

// runRound starts calls for number, during which finality and one node's forwarding may stall.
func (s *decisionSchedule) runRound(boxes []*outbox.Outbox, number int) {
	withholding := pickElement(s.random, s.Nodes)
	withholding.SetBehavior(sdktest.Behavior{WithholdsTransfers: s.random.IntN(2) == 0, PoolSize: s.random.IntN(2)})
	for range 8 {
		box, entryPoint, request := pickElement(s.random, boxes), 2+s.random.IntN(6), newRequest(number, s.random.IntN(4))
		s.calls.Go(func() { s.callEntryPoint(box, entryPoint, request, time.Minute) })
		time.Sleep(50 * time.Millisecond)
		if s.random.IntN(4) == 0 {
			s.AddBlock()
		}
	}
	withholding.SetBehavior(sdktest.Behavior{})
	for range 3 {
		s.Advance()
		time.Sleep(200 * time.Millisecond)
	}
}

func (s *decisionSchedule) askEverything(box *outbox.Outbox, entryPoints ...int) {
	for _, entryPoint := range entryPoints {
		for index := range 4 * decisionUETRCount {
			s.calls.Go(func() { s.callEntryPoint(box, entryPoint, newRequest(index/4, index%4), 5*time.Second) })
		}
		s.calls.Wait()
	}
}

func (s *decisionSchedule) checkAnswers() {
	isPaid := map[outbox.Payment]bool{}
	for _, item := range s.listTransfers() {
		if number := int(item.Amount) - 1; number >= 0 && number%2 == 0 && item.Status == sdk.StatusSettled {
			isPaid[newRequest(number, int(item.Sender/2))] = true
		}
	}
	for request, answers := range s.answers {
		if len(answers) > 1 || request.Amount%2 == 1 && isPaid[request] != (answers["settled"] != "") {
			s.t.Errorf("request=%+v with is_paid=%t has the final answers %v", request, isPaid[request], answers)
		}
	}
	for request, answers := range s.answers { // The only digest of an even number differs in no detail.
		if s.options.HasMappedAccounts && request.Amount%2 == 1 && answers[outbox.ReasonConflict] != "" {
			s.t.Errorf("request=%+v has the final answers %v, expected no conflict for another mapping", request, answers)
		}
	}
	if len(s.answers) < decisionUETRCount {
		s.t.Errorf("%d requests have a final answer, expected at least %d", len(s.answers), decisionUETRCount)
	}
}

// TestEveryEntryPointGivesOneFinalAnswer ends with a new outbox whose nodes have pruned a random part of the history.
func TestEveryEntryPointGivesOneFinalAnswer(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 6 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) {
				s := &decisionSchedule{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), answers: map[outbox.Payment]map[string]string{}}
				s.options = outbox.Options{Members: []uint64{0}, DeliverAll: true, AllowHistoryGap: true}
				s.options.HasMappedAccounts = seed%2 == 1
				var boxes []*outbox.Outbox
				for node := range f.Nodes {
					boxes = append(boxes, f.openOnNode(f.newPath(), node, s.options))
				}
				for number := range decisionUETRCount {
					s.runRound(boxes, number)
				}
				prunedSlot := 1 + s.random.Uint64N(f.GetFinalizedPosition().GetSlot())
				stop := f.runHealthySlots()
				s.calls.Wait()
				for _, box := range boxes {
					s.askEverything(box, 0, 1, 2)
					f.requireNoError(box.Close())
				}
				time.Sleep(20 * time.Second) // Beyond the checkpoint after prunedSlot.
				f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
				s.askEverything(f.openWith(f.newPath(), s.options), 4, 0, 1, 2, 3, 6)
				stop()
				s.checkAnswers()
			})
		})
	}
}

// The payment stands for another outbox's pending transfer when a third one decides its UETR from another account.
func TestFinalConflictOutlastsTheInclusionOfAnAttachedTransfer(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch, winner := newPayments(0, 1, 3), newPayments(sdktest.MemberCount, 2, 1)
		f.holdAtNode0(batch[:2])
		box := f.openOnNode(f.newPath(), 0, outbox.Options{})
		f.sendUntilAcknowledged(box, batch[2:])
		f.sendUntilAcknowledged(box, batch)
		var results []outbox.Result
		var waiting sync.WaitGroup
		var err error
		waiting.Go(func() { results, err = f.trySend(box, batch, outbox.StageFinalized) })
		f.sendUntilAcknowledged(f.openOnNode(f.newPath(), 1, outbox.Options{}), winner)
		for _, step := range []func(){f.AddBlock, f.FinalizeHead, func() { f.setEveryBehavior(sdktest.Behavior{}) }, f.AddBlock, f.FinalizeHead} {
			step()
			time.Sleep(200 * time.Millisecond)
		}
		defer f.runHealthySlots()()
		waiting.Wait()
		if err != nil || results[1].Reason != outbox.ReasonConflict {
			f.t.Fatalf("results=%+v and error=%v, expected a conflict for the second", results, err)
		}
	})
}

func TestInstantPaymentWithoutItsClaimIsNotDenied(t *testing.T) {
	t.Parallel()
	request := newRequest(1, 0)
	// Each case returns the first slot that the nodes keep.
	for name, pay := range map[string]func(*fixture, *outbox.Outbox) uint64{
		"paid_as_a_file": func(f *fixture, box *outbox.Outbox) uint64 {
			f.sendUntilFinalized(box, []outbox.Payment{request})
			return 0
		},
		"claim_pruned": func(f *fixture, box *outbox.Outbox) uint64 {
			f.setEveryBehavior(sdktest.Behavior{PoolSize: 1})
			defer f.runHealthySlots()()
			f.requireNoError(box.EnqueueInstant(f.t.Context(), newInstantRequest(request), 7))
			outcome, err := box.WaitForPayerOutcome(f.t.Context(), newInstantRequest(request), time.Now().Add(time.Minute))
			f.requireNoError(err)
			return outcome.BlockSlot
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				earliestSlot := pay(f, f.openMember(f.newPath(), 0))
				f.advanceSlots(decisionExpirySlot)
				f.setEveryBehavior(sdktest.Behavior{EarliestSlot: earliestSlot})
				defer f.runHealthySlots()()
				payer, beneficiary := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1)
				f.requireNoError(errors.Join(payer.CatchUp(f.t.Context()), beneficiary.CatchUp(f.t.Context())))
				paid, payerError := payer.WaitForPayerOutcome(f.t.Context(), newInstantRequest(request), time.Now())
				received, err := beneficiary.WaitForBeneficiaryOutcome(f.t.Context(), newInstantRequest(request), time.Now())
				f.requireNoError(errors.Join(payerError, err))
				if paid.State != outbox.InstantUnverified || !slices.Contains([]outbox.InstantState{outbox.InstantUnverified, outbox.InstantPending}, received.State) {
					f.t.Fatalf("payer=%+v beneficiary=%+v, expected neither a settlement nor a denial", paid, received)
				}
			})
		})
	}
}

// A false code and a removed key look the same to the beneficiary.
func TestClaimWithAnUnconfirmedCodeIsNotThatOfAnotherMessage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		payer, beneficiary, request := f.openMember(f.newPath(), 0), f.openMember(f.newPath(), 1), newRequest(1, 0)
		defer f.runHealthySlots()()
		f.requireNoError(payer.EnqueueInstant(f.t.Context(), newInstantRequest(request), 7))
		paid, err := payer.WaitForPayerOutcome(f.t.Context(), newInstantRequest(request), time.Now().Add(time.Minute))
		f.requireNoError(errors.Join(err, beneficiary.CatchUp(f.t.Context())))
		if isClaimed, err := beneficiary.IsClaimedByOther(f.t.Context(), paid.Result, request.Digest); isClaimed || !errors.Is(err, outbox.ErrUnconfirmedAcceptance) {
			f.t.Errorf("the paid message has is_claimed=%t and error=%v, expected ErrUnconfirmedAcceptance", isClaimed, err)
		}
		if isClaimed, err := beneficiary.IsClaimedByOther(f.t.Context(), paid.Result, outbox.Digest{9}); !isClaimed || err != nil {
			f.t.Errorf("another message has is_claimed=%t and error=%v, expected true and none", isClaimed, err)
		}
	})
}

// Every outbox has the whole history and the keys, so each must prove the difference, however the UETR was paid.
func TestOtherDetailsAreAConflictAtEveryEntryPoint(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct{ hasDigest, hasTimeLimit, isInstant bool }{
		{false, false, false}, {false, true, false}, {true, false, false}, {true, true, false}, {true, true, true},
	} {
		paid, isInstant := newRequest(1, 0), variant.isInstant
		paid.Digest = outbox.Digest{}
		if variant.hasDigest {
			paid.Digest[0] = 9
		}
		if variant.hasTimeLimit {
			paid.ExpirySlot = decisionExpirySlot
		}
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) {
				defer f.runHealthySlots()()
				options := outbox.Options{Members: []uint64{0}, DeliverAll: true, HasMappedAccounts: true}
				payer := f.openWith(f.newPath(), options)
				if isInstant {
					f.requireNoError(payer.EnqueueInstant(f.t.Context(), newInstantRequest(paid), 7))
				}
				_, err := payer.Pay(f.t.Context(), paid)
				f.requireNoError(err)
				requests := []outbox.Payment{newRequest(1, 2), newRequest(1, 0), newRequest(1, 0), newRequest(1, 0)}
				requests[1].Recipient, requests[2].Recipient = 1+sdktest.MemberCount, 2
				if !variant.hasDigest { // With the same accounts, that one is unverified.
					requests = requests[:3]
				}
				for boxIndex, box := range []*outbox.Outbox{payer, f.openWith(f.newPath(), options)} {
					f.requireNoError(box.CatchUp(f.t.Context()))
					for _, request := range requests {
						for _, entryPoint := range []int{1, 0, 5, 6} {
							s := &decisionSchedule{fixture: f, answers: map[outbox.Payment]map[string]string{}}
							s.callEntryPoint(box, entryPoint, request, time.Minute)
							if s.answers[request][outbox.ReasonConflict] == "" {
								f.t.Errorf("outbox=%d entry_point=%d request=%+v has answers=%v, expected a conflict", boxIndex, entryPoint, request, s.answers[request])
							}
						}
					}
				}
			})
		})
	}
}
