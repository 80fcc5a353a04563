package main

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestGatewayRefusesTheRotatedKeyOfAnotherMember(t *testing.T) {
	f := newBankFixture(t)
	f.network.RotateAccountKey(0)
	f.network.Advance()
	f.Bank = f.network.ServeBank(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	line := "gateway --listen 127.0.0.1:0 --member 1 --caller-token-file " + f.writeFile(strings.Repeat("a", 32))
	line += " --node " + f.NodeURLs[1] + " --outbox " + f.OutboxPath + " --key " + filepath.Join(f.KeyPath, "0.key")
	if err := f.executeLine(ctx, io.Discard, line); err == nil || !strings.Contains(err.Error(), "--member=1, expected 0") {
		t.Errorf("error=%v, expected a refusal of --member=1", err)
	}
}

func TestGatewayAnswersNoQueryUntilItsMemberIsChecked(t *testing.T) {
	staleNode := sdktest.NewNetwork(1, 1).Nodes[0]
	staleNode.SetBehavior(sdktest.Behavior{IsSyncing: true})
	silentNode := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	for name, initialNode := range map[string]http.Handler{"stale_node": staleNode, "silent_node": silentNode} {
		t.Run(name, func(t *testing.T) {
			f := newBankFixture(t)
			f.network.RotateAccountKey(0)
			f.network.Advance()
			f.Bank = f.network.ServeBank(t)
			var isCurrent atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isCurrent.Load() {
					f.network.Nodes[1].ServeHTTP(writer, request)
				} else {
					initialNode.ServeHTTP(writer, request)
				}
			}))
			defer server.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			// server reserves this port on 127.0.0.1.
			_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
			address, token := "127.0.0.2:"+port, strings.Repeat("a", 32)
			line := "gateway --listen " + address + " --member 1 --caller-token-file " + f.writeFile(token)
			line += " --node " + server.URL + " --outbox " + f.OutboxPath + " --key " + filepath.Join(f.KeyPath, "0.key")
			exitError := make(chan error, 1)
			go func() { exitError <- f.executeLine(ctx, io.Discard, line) }()

			const uetr = "11111111-2222-4333-8444-000000000001"
			for _, path := range []string{"health", "incoming", "incoming/" + uetr, "payments/" + uetr} {
				status, body := waitForResponse(ctx, "http://"+address+"/v1/"+path, token)
				if status != http.StatusServiceUnavailable || !strings.Contains(body, "--member=1 is not checked") {
					t.Errorf("%s: status=%d body=%s, expected 503 for the unchecked --member", path, status, body)
				}
			}
			isCurrent.Store(true)
			server.CloseClientConnections()
			if err := <-exitError; err == nil || !strings.Contains(err.Error(), "--member=1, expected 0") {
				t.Errorf("error=%v, expected a refusal of --member=1", err)
			}
		})
	}
}

func TestMemberCheckPassesOnceTheNodeIsBack(t *testing.T) {
	for name, rotationCount := range map[string]int{"current_key": 0, "key_of_no_account": 1} {
		t.Run(name, func(t *testing.T) {
			files := openRotatedKey(t)
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.NewNetwork(1, 1)
				for range 1 + rotationCount {
					network.RotateAccountKey(0)
					network.Advance()
				}
				time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
				network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
				ctx, cancel := context.WithCancelCause(t.Context())
				defer cancel(nil)
				checkMember := startKeyOwnerCheck(ctx, files, network.NewPool(0, network), 0, cancel)
				outageError := checkMember()
				network.Nodes[0].SetBehavior(sdktest.Behavior{})
				time.Sleep(2 * memberCheckInterval)
				if err := checkMember(); outageError == nil || err != nil {
					t.Errorf("error=%v in the outage and error=%v after it, expected only the former", outageError, err)
				}
			})
		})
	}
}

func TestMemberCheckRefusesAKeyThatIsFinalizedLater(t *testing.T) {
	files := openRotatedKey(t)
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		checkMember := startKeyOwnerCheck(ctx, files, network.NewPool(0, network), 1, cancel)
		time.Sleep(2 * memberRecheckInterval)
		if err := checkMember(); err == nil || !strings.Contains(err.Error(), "the node belongs to member=0") {
			t.Fatalf("error=%v, expected --member=1 not to pass with a key of no account", err)
		}
		network.RotateAccountKey(0)
		network.Advance()
		time.Sleep(2 * time.Minute)
		if err := getWrongMemberError(ctx); err == nil || checkMember() == nil {
			t.Errorf("error=%v, expected a refusal of --member=1", err)
		}
	})
}

// The node belongs to member=0, and no account has the key.
func TestMemberCheckPrefersTheTokenToTheNode(t *testing.T) {
	files := openRotatedKey(t)
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		signed := types.SignedCredential{Credential: types.Credential{Member: 2}}
		token := ssz.FormatHex(append(ssz.MarshalUnchecked(&signed), make([]byte, 32)...))
		options := sdk.Options{Transport: network, Token: token, GenesisRoot: network.GenesisRoot, Verifier: network.NewPool(0, network).GetVerifier()}
		nodes, err := sdk.NewPool([]string{strings.Replace(network.Nodes[0].URL(), "http:", "https:", 1)}, options)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		for member := range uint64(3) {
			if err := startKeyOwnerCheck(ctx, files, nodes, member, cancel)(); (err == nil) != (member == 2) {
				t.Errorf("--member=%d gave error=%v, expected only the token's member=2 to pass", member, err)
			}
		}
	})
}

// The bank is member=0, and its rotation to the key is not submitted yet.
func TestGatewayWithAMistypedMemberStoresAndAnswersNothing(t *testing.T) {
	f := newBankFixture(t)
	rotated := sdktest.NewNetwork(1, 1)
	rotated.RotateAccountKey(0)
	stop := f.network.RunSlots(func(int) { f.network.Advance() })
	defer stop()
	ctx, cancel := context.WithTimeout(withNetworkClock(t.Context(), f.network), time.Minute)
	defer cancel()
	nodeOption := " --node " + f.NodeURLs[1]
	payer, err := outbox.Open(filepath.Join(t.TempDir(), "outbox"),
		outbox.Options{Config: f.network.Config, Nodes: f.network.NewPool(1, f.network), Keys: f.network})
	if err != nil {
		t.Fatal(err)
	}
	payment := outbox.Payment{UETR: sdk.NewUETR(), Sender: 1, Recipient: 2, Amount: 5}
	_, err = payer.Pay(ctx, payment)
	if err := errors.Join(err, payer.Close()); err != nil {
		t.Fatal(err)
	}
	uetr := payment.UETR.String()

	_, port, _ := net.SplitHostPort(strings.TrimPrefix(f.NodeURLs[1], "http://")) // The node reserves it on 127.0.0.1.
	address, token := "127.0.0.2:"+port, strings.Repeat("a", 32)
	line := "gateway --listen " + address + " --member 1 --caller-token-file " + f.writeFile(token) + nodeOption
	line += " --outbox " + f.OutboxPath + " --key " + filepath.Join(rotated.ServeBank(t).KeyPath, "0.key")
	gatewayContext, stopGateway := context.WithCancel(ctx)
	exitError := make(chan error, 1)
	go func() { exitError <- f.executeLine(gatewayContext, io.Discard, line) }()
	for _, path := range []string{"payments/" + uetr, "incoming", "health"} {
		if status, body := waitForResponse(ctx, "http://"+address+"/v1/"+path, token); status != http.StatusServiceUnavailable {
			t.Errorf("%s: status=%d body=%s, expected 503", path, status, body)
		}
	}
	stopGateway()
	if err := <-exitError; err != nil {
		t.Fatal(err)
	}
	if err := f.executeLine(ctx, io.Discard, "transfer status "+uetr+nodeOption+" --outbox "+f.OutboxPath); !errors.Is(err, outbox.ErrUnknownUETR) {
		t.Errorf("error=%v, expected the file not to know member=1's payment", err)
	}
}

func TestMemberCheckDelaysTheStartByAtMostItsTimeout(t *testing.T) {
	files := openRotatedKey(t)
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsPaused: true})
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		startTime := time.Now()
		checkMember := startKeyOwnerCheck(ctx, files, network.NewPool(0, network), 0, cancel)
		if duration := time.Since(startTime); duration > 5*time.Second || checkMember() == nil {
			t.Errorf("duration=%s and error=%v, expected at most 5s and an unfinished check", duration, checkMember())
		}
	})
}

// waitForResponse repeats a GET until the server answers. It returns status=0 if ctx ends first.
func waitForResponse(ctx context.Context, url, token string) (status int, body string) {
	for sdk.Sleep(ctx, sdk.PollInterval) == nil {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		request.Header.Set("Authorization", "Bearer "+token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			content, _ := io.ReadAll(response.Body)
			response.Body.Close()
			return response.StatusCode, string(content)
		}
	}
	return 0, ""
}

// openRotatedKey returns the key that account 0 of a network with seed=1 has after one rotation.
func openRotatedKey(t *testing.T) *sdk.KeyFiles {
	network := sdktest.NewNetwork(1, 1)
	network.RotateAccountKey(0)
	files, err := sdk.OpenKeyFiles(filepath.Join(network.ServeBank(t).KeyPath, "0.key"))
	if err != nil {
		t.Fatal(err)
	}
	return files
}
