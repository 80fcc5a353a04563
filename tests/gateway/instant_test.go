package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/instantbank"
)

const voidedRaceCount = 10

func TestInstantPaymentsWithFaultyBanks(t *testing.T) {
	t.Parallel()
	n := startInstantNetwork(t)
	var cases sync.WaitGroup // Most cases wait for an expiry, so they must overlap whatever -parallel is.
	for name, run := range map[string]func(*testing.T){
		"payment_races_void": n.racePaymentsWithVoids, "late_acceptance": n.acceptTooLate, "two_contents": n.acceptTwoContents,
		"faulty_payer": n.payWithoutAcceptance, "faulty_beneficiary": n.payFaultyBeneficiary, "returns_race": n.raceReturns,
	} {
		cases.Go(func() { t.Run(name, run) })
	}
	cases.Wait()
	n.checkNoCustomerData()
}

func requireOutcome(t *testing.T, expected string) func(instantbank.Outcome, error) {
	return func(outcome instantbank.Outcome, err error) {
		t.Helper()
		if err != nil || !strings.HasPrefix(outcome.Status+" "+outcome.Reason, expected) {
			t.Fatalf("outcome=%+v error=%v, expected %s", outcome, err, expected)
		}
	}
}

func (n *instantNetwork) racePaymentsWithVoids(t *testing.T) {
	var group errgroup.Group
	for index := range voidedRaceCount {
		group.Go(func() error {
			payment := newInstantPayment(payerMember, beneficiaryMember)
			group.Go(func() error {
				_, err := n.banks[payerMember].SelectGateway(0).Pay(n.Ctx, payment)
				return err
			})
			time.Sleep(time.Duration(index*index) * 3 * time.Millisecond)
			_, decision, err := n.banks[payerMember].SelectGateway(1).Call(n.Ctx, fmt.Sprintf("DELETE /v1/payments/%s?sender=0", payment.UETR), "")
			if err != nil {
				return err
			}
			outcome, err := n.checkOutcomes(payment)
			if expected := map[string]string{"ACSC": `"settled"`, "RJCT": `"expired"`}[outcome.Status]; err == nil &&
				(expected == "" || !strings.Contains(string(decision), expected)) {
				return fmt.Errorf("outcome=%+v, but the cancellation has answered %s", outcome, decision)
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
}

func (n *instantNetwork) acceptTooLate(t *testing.T) {
	payment := newInstantPayment(payerMember, beneficiaryMember)
	payment.StartedAt = payment.StartedAt.Add(-3 * time.Second)
	n.setOnItem(payment.UETR, func() { time.Sleep(time.Until(payment.StartedAt.Add(7100 * time.Millisecond))) })
	requireOutcome(t, "RJCT AB05")(n.banks[payerMember].Pay(n.Ctx, payment))
	if n.findItem(payment) == nil {
		t.Fatal("the beneficiary was not asked")
	}
	requireOutcome(t, "RJCT")(n.checkOutcomes(payment))
}

func (n *instantNetwork) acceptTwoContents(t *testing.T) {
	first := newInstantPayment(payerMember, beneficiaryMember)
	second := first
	second.Creditor += " 2"
	n.setOnItem(first.UETR, func() { // Both are accepted at the same time.
		for (n.findItem(first) == nil || n.findItem(second) == nil) && time.Since(first.StartedAt) < 400*time.Millisecond {
			time.Sleep(time.Millisecond)
		}
	})
	var group errgroup.Group
	for index, payment := range []instantbank.Payment{first, second} {
		group.Go(func() error {
			_, err := n.banks[payerMember].SelectGateway(index).Pay(n.Ctx, payment)
			return err
		})
	}
	requireNoError(t, group.Wait())
	settledCount := 0
	for _, payment := range []instantbank.Payment{first, second} {
		outcome, err := n.checkOutcomes(payment)
		requireNoError(t, err)
		if outcome.Status == "ACSC" {
			settledCount++
		}
	}
	if settledCount > 1 {
		t.Errorf("%d contents have settled, expected at most 1", settledCount)
	}
}

// payWithoutAcceptance has a payer that asks, loses the acceptance, and then pays nothing, or plain transfers.
func (n *instantNetwork) payWithoutAcceptance(t *testing.T) {
	payer, beneficiary := n.banks[faultyPayerMember], n.banks[beneficiaryMember]
	unpaid, unclaimed, underpaid := newInstantPayment(faultyPayerMember, beneficiaryMember),
		newInstantPayment(faultyPayerMember, beneficiaryMember), newInstantPayment(faultyPayerMember, beneficiaryMember)
	payments, killed := []instantbank.Payment{unpaid, unclaimed, underpaid}, make(chan struct{})
	var requests sync.WaitGroup
	for _, payment := range payments {
		n.setOnItem(payment.UETR, func() { <-killed })
		requests.Go(func() { _, _, _ = payer.Call(n.Ctx, "POST /v1/instant-payments", payment.FormatMessage()) }) // The kill fails it.
		n.WaitUntil("the beneficiary is asked", func() bool { return n.findItem(payment) != nil })
	}
	n.gateways[faultyPayerMember][0].kill()
	close(killed)
	requests.Wait()
	underpaid.Amount--
	n.WriteFile("plain.csv", fmt.Sprintf("uetr,sender,recipient,amount\n%s,2,1,10.00\n%s,2,1,9.99\n", unclaimed.UETR, underpaid.UETR))
	n.Run("transfer import plain.csv --devnet devnet --wait finalized")
	for index, expected := range []string{"RJCT", instantbank.StatusConflict, instantbank.StatusConflict} {
		requireOutcome(t, expected)(beneficiary.WaitForItem(n.Ctx, *n.findItem(payments[index])))
	}
	g := n.gateways[faultyPayerMember][0]
	g.kill = n.Start(g.name, g.line)
	requireOutcome(t, "ACSC")(beneficiary.WaitForOutcome(n.Ctx, formatReturnLine(underpaid, 1), underpaid.FormatReturn(underpaid.Amount)))
}

func (n *instantNetwork) payFaultyBeneficiary(t *testing.T) {
	payer, payment := n.banks[payerMember], newInstantPayment(payerMember, faultyBeneficiaryMember)
	payment.StartedAt = payment.StartedAt.Add(-3 * time.Second)
	requireOutcome(t, "RJCT AB05")(payer.Pay(n.Ctx, payment)) // Its gateway is down.
	n.answerWithFalseCode(t)
	payment = newInstantPayment(payerMember, faultyBeneficiaryMember)
	requireOutcome(t, "ACSC")(payer.Pay(n.Ctx, payment))
	_, _, err := payer.Call(n.Ctx, fmt.Sprintf("GET /v1/receipts/%s?sender=0", payment.UETR), "")
	requireNoError(t, err)
}

func formatReturnLine(payment instantbank.Payment, number int) string {
	return fmt.Sprintf("PUT /v1/incoming/%s/returns/%d?sender=%d", payment.UETR, number, payment.Sender)
}

func (n *instantNetwork) raceReturns(t *testing.T) {
	payment := newInstantPayment(payerMember, beneficiaryMember)
	requireOutcome(t, "ACSC")(n.banks[payerMember].Pay(n.Ctx, payment))
	var group errgroup.Group
	var outcomes [2]instantbank.Outcome
	for index := range outcomes {
		group.Go(func() (err error) {
			outcomes[index], err = n.banks[beneficiaryMember].SelectGateway(index).WaitForOutcome(n.Ctx,
				formatReturnLine(payment, index+1), payment.FormatReturn(payment.Amount*60/100))
			return err
		})
	}
	err := group.Wait()
	requireOutcome(t, "ACSC")(outcomes[0], err)
	requireOutcome(t, "RJCT AM09")(outcomes[1], err)
}

// Each gateway is killed under load, and comes back with its outbox or with none. Then finality stalls.
func TestInstantPaymentsSurviveCrashesAndAStall(t *testing.T) {
	t.Parallel()
	n := startInstantNetwork(t)
	var group errgroup.Group
	restarted := make(chan struct{})
	var settledTotal atomic.Uint64
	settlePayment := func(payment instantbank.Payment) error {
		_, err := n.banks[payerMember].Pay(n.Ctx, payment)
		if err != nil {
			return err
		}
		<-restarted
		outcome, err := n.checkOutcomes(payment)
		if outcome.Status == "ACSC" {
			settledTotal.Add(payment.Amount)
		} else if err == nil && outcome.Status != "RJCT" {
			err = fmt.Errorf("uetr=%s has outcome=%+v, expected ACSC or RJCT", payment.UETR, outcome)
		}
		return err
	}
	group.Go(func() error {
		for ticks := time.Tick(20 * time.Millisecond); ; {
			select {
			case <-ticks:
				group.Go(func() error { return settlePayment(newInstantPayment(payerMember, beneficiaryMember)) })
			case <-restarted:
				return nil
			}
		}
	})
	for step := range 8 {
		time.Sleep(500 * time.Millisecond)
		g := n.gateways[step%2][step/2%2]
		g.kill()
		if step >= 4 {
			n.Must(os.Remove(filepath.Join(n.Directory, g.name+".outbox")))
		}
		g.kill = n.Start(g.name, g.line)
	}
	close(restarted)

	n.signalSigners(syscall.SIGSTOP)
	stalled := newInstantPayment(payerMember, beneficiaryMember)
	n.WaitUntil("the payer answers", func() bool {
		outcome, err := n.banks[payerMember].GetOutcome(n.Ctx, "POST /v1/instant-payments", stalled.FormatMessage())
		if err == nil && outcome.Status != "PDNG" {
			t.Errorf("outcome=%+v in a stall, expected PDNG", outcome)
		}
		return err == nil
	})
	n.signalSigners(syscall.SIGCONT)
	n.Must(settlePayment(stalled))
	n.Must(group.Wait())

	account, err := n.Clients[beneficiaryMember].GetAccount(n.Ctx, beneficiaryMember)
	n.Must(err)
	if received := account.Balance - devnet.NewOptions().InitialBalance; received != settledTotal.Load() || received == 0 {
		t.Errorf("the beneficiary's account has received %d, expected the positive total of ACSC, %d", received, settledTotal.Load())
	}
	n.checkNoCustomerData()
}

// signalSigners reaches half of the stake.
func (n *instantNetwork) signalSigners(signal syscall.Signal) {
	for _, node := range n.Network.GetDirectory().Nodes[faultyPayerMember:] {
		n.Must(syscall.Kill(*node.SignerPID, signal))
	}
}
