package load

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// runLoad sends about 200 transfers in 10 slots of a simulated clock. Member m uses node m mod 3 first.
func runLoad(t *testing.T, onSlot func(network *sdktest.Network, slot int),
	configure func(*sdktest.Network, *Options), edits ...func(Prepared)) (report *Report, network *sdktest.Network) {
	synctest.Test(t, func(t *testing.T) {
		network = sdktest.NewNetwork(1, 3)
		options := Options{Chain: network.Chain, Verifier: network.NewPool(0, network).GetVerifier(),
			Directory: t.TempDir(), GetAccountKey: network.GetAccountKey, DrainSlots: 60}
		for member := range sdktest.MemberCount {
			var nodes []Node
			for offset := range network.Nodes {
				index := (member + offset) % len(network.Nodes)
				nodes = append(nodes, Node{index, fmt.Sprint("client", index), network.Nodes[index].NewClient()})
			}
			options.BankNodes = append(options.BankNodes, nodes)
		}
		if configure != nil {
			configure(network, &options)
		}
		source, err := traffic.Generate(traffic.Profile{Seed: 1, Rate: 20, Duration: 10 * time.Second,
			AccountCount: sdktest.AccountCount, MemberCount: sdktest.MemberCount, UnfundedShare: 0.05})
		if err != nil {
			t.Fatal(err)
		}
		defer network.RunSlots(func(slot int) { onSlot(network, slot) })()
		prepared, err := Prepare(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		for _, edit := range edits {
			edit(prepared)
		}
		report, err = prepared.Run(t.Context(), source)
		if err != nil {
			t.Fatal(err)
		}
	})
	return report, network
}

func advanceSlot(network *sdktest.Network, _ int) { network.Advance() }

// requireComplete compares the report with the chain itself.
func requireComplete(t *testing.T, report *Report, network *sdktest.Network) {
	t.Helper()
	var results []uint8
	for _, snapshot := range network.GetFinalizedChain() {
		results = append(results, snapshot.Block.Body.Results...)
	}
	settled := uint64(bytes.Count(results, []byte{types.ResultSettled}))
	expected := Counts{Submitted: uint64(len(results)), Settled: settled, Rejected: uint64(len(results)) - settled}
	if report.Err() != nil || report.Transfers != expected || expected.Rejected == 0 || expected.Submitted < 150 {
		t.Fatalf("counts=%+v and error=%v, expected %+v", report.Transfers, report.Err(), expected)
	}
}

func TestHealthyNetwork(t *testing.T) {
	var mutex sync.Mutex
	sourcesByRow := map[uint64][]AnswerSource{}
	report, network := runLoad(t, advanceSlot, func(_ *sdktest.Network, options *Options) {
		options.Hooks.OnAnswer = func(answer Answer) {
			mutex.Lock()
			defer mutex.Unlock()
			sourcesByRow[answer.Row] = append(sourcesByRow[answer.Row], answer.Source)
		}
	})
	requireComplete(t, report, network)
	// A transfer waits for the next block, and is final one block later.
	if inclusion, finality := report.Inclusion, report.Finality; math.Abs(float64(inclusion.P50)-0.5) > 0.15 ||
		inclusion.Max > 1.06 || math.Abs(float64(finality.P99-inclusion.P99)-1) > 1e-6 {
		t.Errorf("inclusion=%v and finality=%v, expected a median of half a slot and one slot more", inclusion, finality)
	}
	if report.FailoverCount+report.ResentCount != 0 || report.CheckedStatusCount != report.Transfers.Submitted || len(report.BalanceChecks) != 3 {
		t.Errorf("report=%+v, expected no retries and every check", report)
	}
	for row := range report.Transfers.Submitted {
		if sources := slices.Sorted(slices.Values(sourcesByRow[row])); !slices.Equal(sources,
			[]AnswerSource{SourceFinalizedEvent, SourceHeadEvent, SourceStatusQuery, SourceSubmission}) {
			t.Fatalf("row %d has answers=%v, expected one from each source", row, sources)
		}
	}
}

func TestRecordingResultsDoesNotDelaySubmissions(t *testing.T) {
	report, network := runLoad(t, advanceSlot, func(_ *sdktest.Network, options *Options) {
		options.Hooks.OnAnswer = func(answer Answer) {
			if answer.Source == SourceFinalizedEvent && answer.Row == 0 {
				time.Sleep(5 * time.Second)
			}
		}
	})
	requireComplete(t, report, network)
	if report.MaxSigningDelay > 0.1 {
		t.Errorf("MaxSigningDelay=%v, expected at most 0.1", report.MaxSigningDelay)
	}
}

func TestBanksOutlastFailures(t *testing.T) {
	setBehavior := func(behavior sdktest.Behavior) func(*sdktest.Network) {
		return func(network *sdktest.Network) { network.Nodes[0].SetBehavior(behavior) }
	}
	for name, inject := range map[string]func(*sdktest.Network){
		"down":           setBehavior(sdktest.Behavior{IsDown: true}),
		"paused":         setBehavior(sdktest.Behavior{IsPaused: true, WithholdsTransfers: true}),
		"syncing":        setBehavior(sdktest.Behavior{IsSyncing: true, WithholdsTransfers: true}),
		"withholding":    setBehavior(sdktest.Behavior{WithholdsTransfers: true}),
		"lost responses": setBehavior(sdktest.Behavior{LosesResponses: true}),
		"full pool":      setBehavior(sdktest.Behavior{PoolSize: 2}),
		"lost disk":      func(network *sdktest.Network) { network.Nodes[0].Wipe() },
		"reorg":          func(network *sdktest.Network) { network.Nodes[0].Wipe(); network.Reorganize() },
		"operations": func(network *sdktest.Network) {
			network.ApplyOperation(0, types.Issue{Account: 1, Amount: 9})
			network.ApplyOperation(0, types.Redeem{Account: 1, Amount: 2})
			publicKey := keys.GetPublicKey(network.GetAccountKey(1))
			network.ApplyOperation(1, types.OpenAccounts{PublicKeys: []types.EdKey{publicKey, publicKey}})
			network.ApplyOperation(0, types.RemoveMember{Member: 3})
		},
	} {
		for _, faultSlot := range []int{4, 10} {
			t.Run(fmt.Sprint(name, " in slot ", faultSlot), func(t *testing.T) {
				t.Parallel()
				report, network := runLoad(t, func(network *sdktest.Network, slot int) {
					if slot == faultSlot {
						inject(network)
					}
					network.Advance()
				}, nil)
				requireComplete(t, report, network)
			})
		}
	}
}

func TestBankReturnsToItsOwnNode(t *testing.T) {
	var moves []int // Only member 1's goroutines append, one after another.
	report, network := runLoad(t, func(network *sdktest.Network, slot int) {
		network.Nodes[1].SetBehavior(sdktest.Behavior{IsDown: slot >= 2 && slot < 6})
		network.Advance()
	}, func(_ *sdktest.Network, options *Options) {
		options.Hooks.OnFailover = func(failover Failover) { moves = append(moves, failover.ToNode) }
	})
	requireComplete(t, report, network)
	if !slices.Equal(moves, []int{2, 1}) {
		t.Errorf("the bank moved to nodes=%v, expected 2 and then 1", moves)
	}
}

func TestWithoutResubmission(t *testing.T) {
	disable := func(_ *sdktest.Network, options *Options) { options.DisableResubmission = true }
	report, network := runLoad(t, func(network *sdktest.Network, slot int) {
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: slot >= 4 && slot < 15})
		network.Advance()
	}, disable)
	requireComplete(t, report, network)
	if report.ResentCount != 0 || report.FailoverCount == 0 || report.Inclusion.Max < 10 {
		t.Errorf("report=%+v, expected the acknowledged transfers to wait for their node", report)
	}
	report, _ = runLoad(t, func(network *sdktest.Network, slot int) {
		if slot == 4 {
			network.Nodes[0].Wipe()
		}
		network.Advance()
	}, disable)
	if report.Err() == nil || report.Transfers.Unresolved == 0 || !math.IsInf(float64(report.Finality.Max), 1) ||
		!bytes.Contains(formatJSON(report), []byte(`"max":null`)) {
		t.Errorf("report=%+v, expected lost transfers with an infinite latency", report)
	}
}

func TestSecondRunContinuesTheNonces(t *testing.T) {
	report, _ := runLoad(t, advanceSlot, func(network *sdktest.Network, options *Options) {
		transfer := sdk.SignTransfer(network.GetAccountKey(0), types.Transfer{Recipient: 1, Amount: 3, ExpirySlot: 9}, network.GenesisRoot)
		if _, err := options.BankNodes[0][0].API.SubmitTransfers(context.Background(), []types.SignedTransfer{transfer}); err != nil {
			t.Error(err)
		}
		network.AddBlock()
	})
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for expected, alter := range map[string]func(path string, body []byte) []byte{
		"STATUS-1": func(path string, body []byte) []byte {
			return bytes.Replace(body, []byte(`"status":"settled"`), []byte(`"status":"expired"`), 1)
		},
		"account=15 has balance": func(path string, body []byte) []byte {
			var state types.State
			if !strings.HasSuffix(path, "/states/finalized") || ssz.UnmarshalAny(body, &state) != nil {
				return body
			}
			state.Accounts[15].Balance++
			altered, err := ssz.Marshal(&state)
			if err != nil {
				t.Error(err)
			}
			return altered
		},
		"refused a valid transfer": func(path string, body []byte) []byte {
			return bytes.Replace(body, []byte(`"status":"pending"`), []byte(`"error":"bad_signature"`), 1)
		},
	} {
		report, _ := runLoad(t, func(network *sdktest.Network, slot int) {
			for _, node := range network.Nodes {
				node.SetBehavior(sdktest.Behavior{AlterResponse: alter})
			}
			network.Advance()
		}, nil)
		if report.Err() == nil || !strings.Contains(strings.Join(report.Problems, "\n"), expected) {
			t.Errorf("problems=%q, expected %q", report.Problems, expected)
		}
	}
}

func TestLedgerDetectsWrongBlocks(t *testing.T) {
	origin := sdktest.NewNetwork(1, 0).GetFinalizedChain()[0]
	newBlock := func(slot uint64, result uint8) sdk.Block {
		body := &types.BlockBody{Transfers: []types.SignedTransfer{{Transfer: types.Transfer{Recipient: 1, Amount: 5, ExpirySlot: 9}}}, Results: []uint8{result}}
		return sdk.Block{BlockID: sdk.BlockID{Position: types.NewPlainPosition(slot), Root: types.Root{byte(slot)}}, ParentRoot: origin.Block.Root(), Body: body}
	}
	l := newLedger(&origin)
	if err := l.applyBlock(newBlock(1, types.ResultSettled)); err != nil {
		t.Fatal(err)
	}
	for expected, err := range map[string]error{
		"P1":             l.applyBlock(newBlock(2, types.ResultSettled)),
		"STF-TRANSFER-6": newLedger(&origin).applyBlock(newBlock(1, types.ResultInsufficientFunds)),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %s", err, expected)
		}
	}
}

func TestPercentilesCountMissingSamplesAsInfinite(t *testing.T) {
	var samples histogram
	for milliseconds := range 99 {
		samples.addLatency(time.Duration(milliseconds+1) * time.Millisecond)
	}
	if actual, expected := samples.getPercentiles(100), (Percentiles{0.05, 0.099, Seconds(math.Inf(1))}); actual != expected {
		t.Fatalf("percentiles=%v, expected %v", actual, expected)
	}
}

func TestProgressIsReportedWhenTheRunEnds(t *testing.T) {
	var last Progress
	report, _ := runLoad(t, advanceSlot, func(_ *sdktest.Network, options *Options) {
		options.Chain.Config.SlotDurationMs *= 10 // The last periodic report precedes the last result.
		options.StatusCheckInterval = math.MaxUint64
		options.Hooks.OnProgress = func(progress Progress) { last = progress }
	})
	if last.Finalized != report.Transfers.Submitted {
		t.Errorf("last progress=%+v, expected %d finalized transfers", last, report.Transfers.Submitted)
	}
}

func TestRefusedRowsEndTheRun(t *testing.T) {
	lastSlot := 0
	report, _ := runLoad(t, func(network *sdktest.Network, slot int) {
		lastSlot = slot
		network.Advance()
	}, nil, func(prepared Prepared) {
		if err := prepared.banks[0].outbox.Close(); err != nil {
			t.Error(err)
		}
	})
	if problems := strings.Join(report.Problems, "\n"); !strings.Contains(problems, "refused rows") || lastSlot > 5 {
		t.Errorf("problems=%.300q after slot=%d, expected the refusal within 5 slots", problems, lastSlot)
	}
}
