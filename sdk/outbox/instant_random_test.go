package outbox_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

var instantSeedCount = flag.Uint64("instant-seeds", 4, "schedules of TestRandomInstantPaymentsHaveEqualOutcomes")

const (
	randomUETRCount = 12
	randomStepCount = 80
)

// instantSchedule has two outboxes of member 0, each on its own node, which may share a file.
type instantSchedule struct {
	*fixture
	random      *rand.Rand
	paths       [2]string
	payers      [2]*outbox.Outbox
	beneficiary *outbox.Outbox
	// finalStates has the first ACSC or RJCT that a payer has given for each content.
	finalStates map[outbox.InstantPayment]outbox.InstantState
}

// newContent has one of two details, and one of two sending accounts, for the UETR number.
func newContent(number, variant int) outbox.InstantPayment {
	terms := newInstantPayment(number, 0).Terms
	terms.Sender, terms.Digest = uint64(variant/2*sdktest.MemberCount), outbox.Digest{byte(1 + variant%2)}
	return outbox.NewInstantPayment(terms)
}

func (s *instantSchedule) openPayer(index int) {
	s.payers[index] = s.openOnNode(s.paths[index], index, outbox.Options{Members: []uint64{0}, DeliverAll: true})
}

func (s *instantSchedule) runStep() {
	ctx, cancel := context.WithTimeout(s.t.Context(), 300*time.Millisecond)
	defer cancel()
	index, number := s.random.IntN(2), s.random.IntN(randomUETRCount)
	payment := newContent(number, s.random.IntN(4))
	// An enqueuing may fail or not. Only the outcomes count.
	switch action := s.random.IntN(20); {
	case action < 7:
		code, err := s.beneficiary.ComputeAcceptanceCode(ctx, payment)
		s.requireNoError(err)
		_ = s.payers[index].EnqueueInstant(ctx, payment, code)
	case action < 8:
		_ = s.payers[index].EnqueueVoid(ctx, payment.Terms.UETR, payment.Terms.Sender)
	case action < 10:
		_ = s.payers[index].Cancel(ctx, payment.Terms.UETR, payment.Terms.Sender)
	case action < 12:
		s.requireNoError(s.payers[index].Close())
		s.paths[index] = []string{s.paths[0], s.paths[1], s.newPath()}[s.random.IntN(3)]
		s.openPayer(index)
	case action < 14:
		s.Nodes[index].SetBehavior(sdktest.Behavior{WithholdsTransfers: s.random.IntN(2) == 0, PoolSize: s.random.IntN(3)})
	case action < 15:
		s.Nodes[index].Wipe()
	case action < 16:
		s.Reorganize()
	case action < 17:
		s.AddBlock()
	default:
		s.Advance()
	}
	time.Sleep(time.Duration(s.random.IntN(2)) * 20 * time.Millisecond)
	for variant := range 4 {
		s.checkPayerState(s.payers[index], newContent(number, variant))
	}
}

func (s *instantSchedule) checkPayerState(payer *outbox.Outbox, payment outbox.InstantPayment) outbox.InstantOutcome {
	outcome, err := payer.WaitForPayerOutcome(s.t.Context(), payment, time.Now())
	s.requireNoError(err)
	if outcome.State == outbox.InstantSettled || outcome.State == outbox.InstantRejected {
		if first, exists := s.finalStates[payment]; exists && first != outcome.State {
			s.t.Fatalf("payment=%+v has state=%d, expected the earlier %d", payment.Terms, outcome.State, first)
		}
		s.finalStates[payment] = outcome.State
	}
	return outcome
}

// checkUETR compares every outbox with the chain, on which the UETR is decided.
func (s *instantSchedule) checkUETR(number int) {
	isPaid, settledCount := false, 0
	for _, item := range s.listTransfers() {
		isPaid = isPaid || outbox.UETR(item.Reference) == newContent(number, 0).Terms.UETR && item.Status == sdk.StatusSettled && item.Amount > 0
	}
	for variant := range 4 {
		payment := newContent(number, variant)
		received, err := s.beneficiary.WaitForBeneficiaryOutcome(s.t.Context(), payment, time.Now().Add(time.Minute))
		s.requireNoError(err)
		for _, payer := range s.payers {
			paid := s.checkPayerState(payer, payment)
			if paid.State != received.State || (paid.State == outbox.InstantRejected) == isPaid || isPaid && paid.ID != received.ID {
				s.t.Fatalf("payment=%+v with is_paid=%t: payer=%+v beneficiary=%+v", payment.Terms, isPaid, paid, received)
			}
		}
		if received.State == outbox.InstantSettled {
			settledCount++
		}
	}
	if isPaid != (settledCount == 1) {
		s.t.Fatalf("number=%d with is_paid=%t has %d settled contents", number, isPaid, settledCount)
	}
}

func TestRandomInstantPaymentsHaveEqualOutcomes(t *testing.T) {
	t.Parallel()
	for seed := range *instantSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) {
				s := &instantSchedule{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), finalStates: map[outbox.InstantPayment]outbox.InstantState{}}
				s.paths, s.beneficiary = [2]string{f.newPath(), f.newPath()}, f.openOnNode(f.newPath(), 2, outbox.Options{Members: []uint64{1}})
				s.openPayer(0)
				s.openPayer(1)
				for range randomStepCount {
					s.runStep()
				}
				for _, node := range f.Nodes {
					node.SetBehavior(sdktest.Behavior{})
				}
				stop := f.runHealthySlots()
				for number := range randomUETRCount { // As a bank's late retry does.
					f.requireNoError(s.payers[0].EnqueueVoid(f.t.Context(), newContent(number, 0).Terms.UETR, 0))
				}
				time.Sleep(instantExpirySlot * time.Second)
				stop()
				for number := range randomUETRCount {
					s.checkUETR(number)
				}
				for _, payer := range s.payers {
					if count := payer.GetStatistics().QueuedCount; count != 0 {
						f.t.Errorf("QueuedCount=%d, expected 0", count)
					}
				}
			})
		})
	}
}
