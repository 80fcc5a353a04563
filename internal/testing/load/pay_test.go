package load_test

import (
	"context"
	"crypto"
	"errors"
	"flag"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

var (
	devnetPath  = flag.String("devnet", "", "directory of a running development network for BenchmarkConcurrentPay")
	payRate     = flag.Float64("pay-rate", 3333, "calls of Pay a second")
	payDuration = flag.Duration("pay-duration", time.Minute, "how long to call Pay")
	isTakeover  = flag.Bool("pay-takeover", false, "let another outbox of the member pay directly before the calls")
)

type seedKeys struct{ devnetdir.Seed }

func (k seedKeys) GetKey(account uint64, _ types.EdKey) (crypto.Signer, error) {
	return k.DeriveAccountKey(account), nil
}

// payCall has no lock, which would delay the other callers of its block. Each field has one writer.
type payCall struct {
	intendedAt, submittedAt, returnedAt time.Time
	position                            types.Position
}

// finalityEvent is a node's finalized_block event. It also finalizes the blocks since the previous one.
type finalityEvent struct {
	position   types.Position
	receivedAt time.Time
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkConcurrentPay calls Pay open-loop on the outbox of member 0, each call on its own goroutine. before_node_ms runs from
// the intended time of a call to its first submission, and after_node_ms from the node's finalized_block event to its return. added_ms is their sum.
func BenchmarkConcurrentPay(b *testing.B) {
	if *devnetPath == "" {
		b.Skip("-devnet is not set")
	}
	directory, err := devnetdir.Open(*devnetPath)
	requireNoError(b, err)
	options, err := load.NewOptions(directory)
	requireNoError(b, err)
	var clients []*sdk.Client
	for _, node := range options.BankNodes[0] {
		clients = append(clients, node.API)
	}
	nodes, err := sdk.NewPoolFromClients(clients, sdk.Options{GenesisRoot: options.Chain.GenesisRoot, Verifier: options.Verifier})
	requireNoError(b, err)
	var callByUETR sync.Map
	recordSubmission := func(exchange outbox.Exchange) {
		for _, uetr := range exchange.UETRs {
			if call, isFirst := callByUETR.LoadAndDelete(uetr); isFirst {
				call.(*payCall).submittedAt = exchange.RequestTime
			}
		}
	}
	openOutbox := func() *outbox.Outbox {
		box, err := outbox.Open(filepath.Join(b.TempDir(), "outbox"), outbox.Options{
			Config: options.Chain.Config, Nodes: nodes, Keys: seedKeys{directory.Seed}, Members: []uint64{0},
			Testing: outbox.Testing{OnExchange: recordSubmission},
		})
		requireNoError(b, err)
		requireNoError(b, box.CatchUp(b.Context()))
		return box
	}
	box := openOutbox()
	defer box.Close()
	if *isTakeover {
		previous := openOutbox()
		_, err = previous.Pay(b.Context(), outbox.Payment{UETR: sdk.NewUETR(), Amount: 1})
		requireNoError(b, errors.Join(err, previous.Close()))
	}

	var calls []*payCall
	var events []finalityEvent
	stop := nodes.Watch(func(event sdk.Event) {
		if event.Topic == sdk.TopicFinalizedBlock && (len(events) == 0 || event.Position.IsAfter(events[len(events)-1].position)) {
			events = append(events, finalityEvent{event.Position, time.Now()})
		}
	})
	defer stop()
	rows, err := traffic.Generate(traffic.Profile{
		Seed: 1, Rate: *payRate, Duration: *payDuration, AccountCount: directory.AccountCount, MemberCount: directory.MemberCount,
	})
	requireNoError(b, err)
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), *payDuration+5*time.Minute)
		var callers sync.WaitGroup
		start := time.Now()
		for row := range rows {
			call := &payCall{intendedAt: start.Add(row.Offset)}
			calls = append(calls, call)
			time.Sleep(time.Until(call.intendedAt))
			callers.Go(func() {
				sender := row.Sender - row.Sender%directory.MemberCount
				payment := outbox.Payment{UETR: sdk.NewUETR(), Sender: sender, Recipient: row.Recipient, Amount: row.Amount}
				callByUETR.Store(payment.UETR, call)
				result, err := box.Pay(ctx, payment)
				call.returnedAt, call.position = time.Now(), result.BlockPosition
				if err != nil || result.Status != sdk.StatusSettled {
					b.Errorf("result=%+v and error=%v, expected settled", result, err)
				}
			})
		}
		callers.Wait()
		cancel()
	}
	stop()
	b.ReportMetric(float64(box.GetStatistics().UncheckedCount), "unchecked")
	requireNoError(b, box.Close())
	reportLatencies(b, calls, events)
}

func reportLatencies(b *testing.B, calls []*payCall, events []finalityEvent) {
	samplesByUnit := map[string][]time.Duration{}
	addSample := func(unit string, duration time.Duration) { samplesByUnit[unit] = append(samplesByUnit[unit], duration) }
	for _, call := range calls {
		addSample("ms", call.returnedAt.Sub(call.intendedAt))
		addSample("before_node_ms", call.submittedAt.Sub(call.intendedAt))
		index, _ := slices.BinarySearchFunc(events, call.position, func(e finalityEvent, p types.Position) int { return e.position.Compare(p) })
		if index < len(events) {
			addSample("after_node_ms", call.returnedAt.Sub(events[index].receivedAt))
			addSample("added_ms", call.submittedAt.Sub(call.intendedAt)+call.returnedAt.Sub(events[index].receivedAt))
		}
	}
	for unit, samples := range samplesByUnit {
		slices.Sort(samples)
		b.ReportMetric(1000*samples[len(samples)/2].Seconds(), "p50_"+unit)
		b.ReportMetric(1000*samples[len(samples)*99/100].Seconds(), "p99_"+unit)
	}
}
