package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/testing/instantbank"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// warmUpDuration of the same load precedes the measured one. Its outcomes are checked too.
	warmUpDuration = 3 * time.Second
	outcomeTimeout = time.Minute
)

// result has latencies from each payment's intended time. One that has not settled counts as outcomeTimeout.
type result struct {
	PaymentCount int `json:"payments"`
	SettledCount int `json:"settled"`
	// RejectedCounts are by reason.
	RejectedCounts map[string]int `json:"rejected"`
	Payer          latencies      `json:"payer_seconds"`
	Beneficiary    latencies      `json:"beneficiary_seconds"`
	// The CPU time of member 0's gateway, and of all, for each payment of the load.
	FirstGatewayMicroseconds float64 `json:"first_gateway_cpu_us"`
	GatewayMicroseconds      float64 `json:"all_gateways_cpu_us"`
}

type latencies struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// observation is one bank's final outcome of a payment.
type observation struct {
	outcome instantbank.Outcome
	err     error
	endedAt time.Time
}

// sample is one payment. Each observation is written by one goroutine.
type sample struct {
	payment            instantbank.Payment
	payer, beneficiary observation
	firstOffer         sync.Once
}

// generateSamples draws the members evenly, and the accounts within a member by Zipf's law.
func (b *benchmark) generateSamples(startedAt time.Time) (samples []*sample) {
	random := rand.New(rand.NewPCG(b.seed, 0))
	accounts := rand.NewZipf(random, 1.1, 1, accountsPerMember-1)
	for offset := time.Duration(0); offset < warmUpDuration+b.duration; offset += time.Duration(random.ExpFloat64() / b.rate * float64(time.Second)) {
		payer := random.Uint64N(cmp.Or(b.payerCount, b.memberCount))
		beneficiary := (payer + 1 + random.Uint64N(b.memberCount-1)) % b.memberCount
		samples = append(samples, &sample{payment: instantbank.Payment{
			UETR: sdk.NewUETR(), Sender: payer + accounts.Uint64()*b.directory.MemberCount, Recipient: beneficiary + accounts.Uint64()*b.directory.MemberCount,
			Amount: 1 + random.Uint64N(10_000), Creditor: fmt.Sprint("Creditor ", random.Uint32()), StartedAt: startedAt.Add(offset),
		}})
	}
	return samples
}

func (b *benchmark) measureLoad(ctx context.Context) (result, error) {
	startedAt := time.Now().Add(time.Second)
	ctx, cancel := context.WithDeadline(ctx, startedAt.Add(warmUpDuration+b.duration+outcomeTimeout))
	defer cancel()
	samples, sampleByUETR := b.generateSamples(startedAt), map[sdk.UETR]*sample{}
	for _, s := range samples {
		sampleByUETR[s.payment.UETR] = s
	}
	var payments, receipts, polls sync.WaitGroup
	pollContext, stopPolls := context.WithCancel(ctx)
	defer stopPolls()
	for _, g := range b.gateways {
		polls.Go(func() {
			g.bank.AnswerItems(pollContext, func(item gatewayapi.InboxItem) gatewayapi.InboxDecision {
				time.Sleep(b.decisionDelay)
				s := sampleByUETR[sdk.UETR(item.UETR)]
				s.firstOffer.Do(func() { receipts.Go(func() { s.beneficiary = newObservation(g.bank.WaitForItem(ctx, item)) }) })
				return gatewayapi.InboxDecision{Decision: gatewayapi.DecisionAccept}
			})
		})
	}
	firstBefore, allBefore, err := b.readCPUTime()
	if err != nil {
		return result{}, err
	}
	for _, s := range samples {
		if err := sdk.Sleep(ctx, time.Until(s.payment.StartedAt)); err != nil {
			return result{}, err
		}
		payments.Go(func() {
			s.payer = newObservation(b.gateways[s.payment.Sender%b.directory.MemberCount].bank.Pay(ctx, s.payment))
		})
	}
	payments.Wait()
	stopPolls()
	polls.Wait()
	receipts.Wait()
	firstAfter, allAfter, err := b.readCPUTime()
	if err != nil {
		return result{}, err
	}
	summary, err := summarizeSamples(samples, startedAt.Add(warmUpDuration))
	summary.FirstGatewayMicroseconds = math.Round(float64((firstAfter - firstBefore).Microseconds()) / float64(len(samples)))
	summary.GatewayMicroseconds = math.Round(float64((allAfter - allBefore).Microseconds()) / float64(len(samples)))
	return summary, err
}

func newObservation(outcome instantbank.Outcome, err error) observation {
	return observation{outcome, err, time.Now()}
}

func (b *benchmark) readCPUTime() (first, all time.Duration, _ error) {
	for index, g := range b.gateways {
		reading, err := cores.ReadProcess(g.process.Process.Pid)
		if err != nil {
			return 0, 0, err
		}
		if index == 0 {
			first = reading.CPUTime
		}
		all += reading.CPUTime
	}
	return first, all, nil
}

// summarizeSamples fails if a bank has no outcome, the two disagree, or two payments have one transfer.
func summarizeSamples(samples []*sample, measuredFrom time.Time) (result, error) {
	summary, isTransferUsed := result{PaymentCount: len(samples), RejectedCounts: map[string]int{}}, map[string]bool{}
	var payerSeconds, beneficiarySeconds []float64
	for _, s := range samples {
		paid, received := s.payer.outcome, s.beneficiary.outcome
		if err := cmp.Or(s.payer.err, s.beneficiary.err); err != nil {
			return summary, fmt.Errorf("uetr=%s: %w", s.payment.UETR, err)
		}
		if paid.TransferID != received.TransferID || isTransferUsed[paid.TransferID] {
			return summary, fmt.Errorf("uetr=%s: payer=%+v beneficiary=%+v, expected one transfer that no other payment has", s.payment.UETR, paid, received)
		}
		payerLatency, beneficiaryLatency := outcomeTimeout, outcomeTimeout
		if paid.Status == "ACSC" {
			summary.SettledCount++
			isTransferUsed[paid.TransferID] = true
			payerLatency, beneficiaryLatency = s.payer.endedAt.Sub(s.payment.StartedAt), s.beneficiary.endedAt.Sub(s.payment.StartedAt)
		} else {
			summary.RejectedCounts[cmp.Or(paid.Reason, paid.Status)]++
		}
		if !s.payment.StartedAt.Before(measuredFrom) {
			payerSeconds, beneficiarySeconds = append(payerSeconds, roundSeconds(payerLatency)), append(beneficiarySeconds, roundSeconds(beneficiaryLatency))
		}
	}
	summary.Payer, summary.Beneficiary = computeLatencies(payerSeconds), computeLatencies(beneficiarySeconds)
	return summary, nil
}

func roundSeconds(latency time.Duration) float64 { return float64(latency.Milliseconds()) / 1000 }

func computeLatencies(seconds []float64) latencies {
	if len(seconds) == 0 {
		return latencies{}
	}
	slices.Sort(seconds)
	return latencies{seconds[len(seconds)/2], seconds[len(seconds)*99/100], seconds[len(seconds)-1]}
}
