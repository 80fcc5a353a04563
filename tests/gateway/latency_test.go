package gateway_test

import (
	"context"
	"crypto"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/gateway"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

var (
	devnetPath   = flag.String("devnet", "", "directory of the running development network for BenchmarkAddedLatency")
	loadDuration = flag.Duration("load-duration", 30*time.Second, "duration of its load")
	isHTTP2      = flag.Bool("http2", false, "multiplex its requests instead of using a connection for each")
	isFinalWait  = flag.Bool("finalized", true, "wait for finality instead of a node's acknowledgement")
)

const (
	gatewayRate = 3333
	// One more payment for every controlInterval-1 calls the same outbox directly.
	controlInterval = 6
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// keyTable spares the benchmark a key derivation for each payment.
type keyTable map[uint64]crypto.Signer

func (k keyTable) GetKey(account uint64, _ types.EdKey) (crypto.Signer, error) {
	return k[account], nil
}

// latencyTarget is member 0's gateway. It runs in the benchmark's process, so that the control group shares its outbox.
type latencyTarget struct {
	outbox *outbox.Outbox
	client *gatewayapi.Client
	stage  outbox.Stage
	wait   gatewayapi.Wait
}

func startLatencyTarget(b *testing.B, directory *devnetdir.Directory) *latencyTarget {
	target := &latencyTarget{stage: outbox.StageAcknowledged, wait: gatewayapi.WaitAcknowledged}
	if *isFinalWait {
		target.stage, target.wait = outbox.StageFinalized, gatewayapi.WaitFinalized
	}
	verifier, err := sdk.NewVerifier(directory.Network)
	requireNoError(b, err)
	nodes, err := sdk.NewPool([]string{directory.GetMemberNodes(0)[0].APIURL}, sdk.Options{GenesisRoot: directory.GenesisRoot, Verifier: verifier})
	requireNoError(b, err)
	keys := keyTable{}
	for account := uint64(0); account < directory.AccountCount; account += directory.MemberCount {
		keys[account] = directory.Seed.DeriveAccountKey(account)
	}
	config, members := directory.Network.Config, []uint64{0}
	target.outbox, err = outbox.Open(filepath.Join(b.TempDir(), "outbox.db"),
		outbox.Options{Config: config, Nodes: nodes, Keys: keys, Members: members, DeliverAll: true})
	requireNoError(b, err)
	b.Cleanup(func() { target.outbox.Close() })

	listener, err := gateway.Listen("127.0.0.1:0", "", "", gateway.DefaultLimits)
	requireNoError(b, err)
	server := gateway.New(gateway.Options{
		Config: config, Outbox: target.outbox, Nodes: nodes, Members: members,
		Tokens: gateway.NewCallerTokens("token"), Limits: gateway.DefaultLimits, Logger: slog.Default(),
	})
	var serving errgroup.Group
	serving.Go(func() error { return server.Serve(b.Context(), listener) })
	b.Cleanup(func() { requireNoError(b, serving.Wait()) })

	transport := &http.Transport{MaxIdleConnsPerHost: 50_000, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!*isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(*isHTTP2)
	target.client, err = gatewayapi.NewClient("http://"+listener.Addr().String(), sdk.Options{Token: "token", Transport: transport})
	requireNoError(b, err)
	_, err = target.outbox.Pay(b.Context(), outbox.Payment{UETR: sdk.NewUETR(), Recipient: 1, Amount: 1}) // Reads the history.
	requireNoError(b, err)
	return target
}

func (target *latencyTarget) sendPayment(ctx context.Context, order gatewayapi.Order, isDirect bool) (sdk.Status, error) {
	if !isDirect {
		payment, err := target.client.PutPayment(ctx, sdk.NewUETR(), order, target.wait)
		return payment.Status, err
	}
	batch := []outbox.Payment{{UETR: sdk.NewUETR(), Sender: order.Sender, Recipient: order.Recipient, Amount: order.Amount}}
	_, err := target.outbox.Enqueue(ctx, batch)
	if err != nil {
		return "", err
	}
	results, err := target.outbox.WaitFor(ctx, batch, target.stage)
	if err != nil {
		return "", err
	}
	return results[0].Status, nil
}

// BenchmarkAddedLatency sends open-loop Poisson traffic from Zipf-distributed accounts of one
// member, and reports the latency from the intended time with and without the gateway.
func BenchmarkAddedLatency(b *testing.B) {
	directory, err := devnetdir.Open(*devnetPath)
	requireNoError(b, err)
	target := startLatencyTarget(b, directory)
	rows, err := traffic.Generate(traffic.Profile{
		Seed: uint64(time.Now().UnixNano()), Rate: gatewayRate * controlInterval / (controlInterval - 1.0), Duration: *loadDuration,
		AccountCount: directory.AccountCount / directory.MemberCount, MemberCount: 1,
	})
	requireNoError(b, err)
	var mutex sync.Mutex
	latenciesByPath := map[string][]time.Duration{}
	for b.Loop() {
		group, ctx := errgroup.WithContext(b.Context())
		startedAt := time.Now().Add(time.Second)
		for index, row := range slices.Collect(rows) {
			path, intendedAt := "gateway", startedAt.Add(row.Offset)
			if index%controlInterval == 0 {
				path = "direct"
			}
			time.Sleep(time.Until(intendedAt))
			group.Go(func() error {
				status, err := target.sendPayment(ctx,
					gatewayapi.Order{Sender: row.Sender * directory.MemberCount, Recipient: row.Recipient, Amount: row.Amount}, path == "direct")
				latency := time.Since(intendedAt)
				if err == nil && *isFinalWait && status != sdk.StatusSettled {
					return fmt.Errorf("status=%s, expected settled", status)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latenciesByPath[path] = append(latenciesByPath[path], latency)
				return err
			})
		}
		requireNoError(b, group.Wait())
	}
	for path, latencies := range latenciesByPath {
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, path+"-p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, path+"-p99-ms")
	}
}
