package sdk_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func readWholeFeed(t *testing.T, pool *sdk.Pool) (items []sdk.FeedItem, cursor sdk.Cursor, err error) {
	cursor, err = pool.ReadFeed(t.Context(), 1, sdk.Cursor{}, func(page sdk.FeedPage) error {
		items = append(items, page.Items...)
		return nil
	})
	return items, cursor, err
}

func TestFeedIsProvedAndFailsOver(t *testing.T) {
	network := sdktest.NewNetwork(1, 2)
	submitTransfers(t, network, network.Nodes[0].NewClient(), 7, 2*sdktest.InitialBalance)
	advanceSlots(network, 3)
	network.ReplaceGroup()
	advanceSlots(network, 12)
	expectedItems, expectedCursor, err := readWholeFeed(t, network.NewPool(1, network))
	if err != nil || len(expectedItems) != 2 {
		t.Fatalf("items=%+v error=%v, expected 2 items", expectedItems, err)
	}
	replaceInFeed := func(pattern, replacement string) func(string, []byte) []byte {
		return func(path string, body []byte) []byte {
			if !strings.Contains(path, "/members/") {
				return body
			}
			return regexp.MustCompile(pattern).ReplaceAll(body, []byte(replacement))
		}
	}
	settleInFeed := replaceInFeed(`"status":"rejected"|"reason":"insufficient_funds"`, `"status":"settled"`)
	for name, alter := range map[string]func(string, []byte) []byte{
		"amount":        replaceInFeed(`"amount":"7"`, `"amount":"7000"`),
		"result":        settleInFeed,
		"omission":      replaceInFeed(`"data":\[.*\]`, `"data":[]`),
		"index":         replaceInFeed(`"index":"1"`, `"index":"2"`),
		"block_slot":    replaceInFeed(`"block_slot":"1"`, `"block_slot":"2"`),
		"future_cursor": replaceInFeed(`"next_cursor":"[^"]+"`, `"next_cursor":"1000000-0"`),
		"result_in_the_block_too": func(path string, body []byte) []byte {
			if !strings.Contains(path, "/blocks/") {
				return settleInFeed(path, body)
			}
			var block types.SignedBlock
			requireNoError(t, ssz.Unmarshal(body, &block))
			clear(block.Body.Results)
			return ssz.MarshalUnchecked(&block)
		},
		"cursor_in_the_proof_too": func(path string, body []byte) []byte {
			if !strings.Contains(path, "/finality_proofs/") {
				return replaceInFeed(`"next_cursor":"[^"]+"`, `"next_cursor":"1000000-0"`)(path, body)
			}
			var record types.FinalizedRecord
			requireNoError(t, ssz.Unmarshal(body, &record))
			record.SourceHeader.Position = types.NewPlainPosition(999_999)
			record.Proof.Data.Source.Root = record.SourceHeader.Root()
			return ssz.MarshalUnchecked(&record)
		},
	} {
		network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: alter})
		items, cursor, err := readWholeFeed(t, network.NewPool(0, network))
		if err != nil || cursor != expectedCursor || !reflect.DeepEqual(items, expectedItems) {
			t.Errorf("%s: cursor=%s error=%v items=%+v, expected the other node's feed", name, cursor, err, items)
		}
	}
}

func TestFeedEqualsThatOfACorrectNode(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client := network.Nodes[0].NewClient()
	network.ApplyOperation(3, types.OpenAccounts{PublicKeys: []types.EdKey{network.Genesis.Accounts[3].PublicKey}})
	advanceSlots(network, 2)
	for sender, transfer := range map[uint64]types.Transfer{2: {Recipient: sdktest.AccountCount, Amount: 4, ExpirySlot: 99},
		6: {Recipient: 3, Amount: 5, ExpirySlot: 1}} {
		transfer.Sender = sender
		_, err := client.SubmitTransfers(t.Context(), []types.SignedTransfer{sdk.SignTransfer(network.GetAccountKey(sender), transfer, network.GenesisRoot)})
		requireNoError(t, err)
	}
	// The blocks before the set change are proved as ancestors of later ones, over several lists of headers.
	for range 3 {
		submitTransfers(t, network, client, 7, 8, 2*sdktest.InitialBalance)
		advanceSlots(network, 180)
	}
	network.ReplaceGroup()
	advanceSlots(network, 8)
	// This node answers every member with the feed of member 1.
	pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		request.URL.Path = regexp.MustCompile(`/members/\d+`).ReplaceAllString(request.URL.Path, "/members/1")
		return network.RoundTrip(request)
	}))
	for member, expectedCount := range []int{9, 9, 2, 1} {
		expected, err := client.GetFeedPage(t.Context(), uint64(member), sdk.Cursor{}, 50)
		requireNoError(t, err)
		var actual sdk.FeedPage
		for !actual.IsComplete {
			page, err := pool.GetFeedPage(t.Context(), uint64(member), actual.NextCursor, 4)
			requireNoError(t, err)
			for _, item := range page.Items {
				if item.IsOutgoing != (member%2 == 0) || item.IsIncoming == item.IsOutgoing {
					t.Errorf("member=%d: item=%+v has the wrong direction", member, item)
				}
				item.IsOutgoing, item.IsIncoming = false, false
				actual.Items = append(actual.Items, item)
			}
			actual.NextCursor, actual.IsComplete = page.NextCursor, page.IsComplete
			actual.FinalizedSlot, actual.FinalizedPosition = page.FinalizedSlot, page.FinalizedPosition
		}
		if len(actual.Items) != expectedCount || !reflect.DeepEqual(actual, expected) {
			t.Errorf("member=%d has feed=%+v, expected %d items: %+v", member, actual, expectedCount, expected)
		}
	}
	if err := pool.FollowFeed(t.Context(), sdktest.MemberCount, sdk.Cursor{}, nil); !errors.Is(err, sdk.ErrUnknownMember) {
		t.Errorf("error=%v, expected ErrUnknownMember", err)
	}
}

func TestFollowFeedWaitsOnlyWhileANodeBackfills(t *testing.T) {
	errFound := errors.New("found")
	for slotsPerSecond, expected := range []error{sdk.ErrHistoryUnavailable, errFound} {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.NewNetwork(1, 1)
			advanceSlots(network, 45)
			backfill := func(count int) {
				network.Nodes[0].SetBehavior(sdktest.Behavior{IsBackfilling: slotsPerSecond > 0, EarliestSlot: uint64(max(40-slotsPerSecond*count, 0))})
			}
			backfill(0)
			defer network.RunSlots(backfill)()
			if err := network.NewPool(0, network).FollowFeed(t.Context(), 1, sdk.Cursor{}, func(sdk.FeedPage) error { return errFound }); !errors.Is(err, expected) {
				t.Errorf("error=%v, expected %v", err, expected)
			}
		})
	}
}

func TestSecretsAreRefusedWhereTheyWouldLeak(t *testing.T) {
	for _, nodeURL := range []string{"https://bank:secret@node.invalid", "https://node.invalid/?token=secret", "bank:secret@node.invalid"} {
		if _, err := sdk.NewClient(nodeURL, sdk.Options{}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("URL=%s gave error=%v, expected one without the secret", nodeURL, err)
		}
	}
	path := filepath.Join(t.TempDir(), "token")
	requireNoError(t, errors.Join(os.WriteFile(path, []byte("secret"), 0o600), os.Chmod(path, 0o644)))
	if _, err := sdk.ReadOptions(path, ""); err == nil {
		t.Error("a world-readable token file was accepted")
	}
}

// The node presents its head's chain as finalized, with the right headers and blocks.
func TestFeedRefusesHeadersOffTheFinalizedChain(t *testing.T) {
	network, fork := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
	submitTransfers(t, fork, fork.Nodes[0].NewClient(), 7)
	advanceSlots(network, 4)
	advanceSlots(fork, 4)
	pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if strings.Contains(request.URL.Path, "/finality_proofs/") {
			return network.RoundTrip(request)
		}
		return fork.RoundTrip(request)
	}))
	if items, _, err := readWholeFeed(t, pool); err == nil || len(items) > 0 {
		t.Fatalf("items=%+v error=%v, expected a refusal", items, err)
	}
}

// newFixedClient returns a client whose every request gets this response.
func newFixedClient(t *testing.T, statusCode int, header http.Header, body io.Reader) *sdk.Client {
	client, err := sdk.NewClient("http://node.invalid", sdk.Options{Transport: sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: statusCode, Header: header, Body: io.NopCloser(body), Request: request}, nil
	})})
	requireNoError(t, err)
	return client
}

func TestLongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	body := `{"data":[` + strings.Repeat("{},", 1<<20) + `{}],"next_cursor":"1-0"}`
	for name, call := range map[string]func(*sdk.Client) error{
		"feed": func(c *sdk.Client) error { _, err := c.GetFeedPage(t.Context(), 0, sdk.Cursor{}, 1); return err },
		"statuses": func(c *sdk.Client) error {
			_, err := c.GetTransferStatuses(t.Context(), make([]types.TransferID, 1))
			return err
		},
		"peers": func(c *sdk.Client) error { _, err := c.GetPeers(t.Context()); return err },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := call(newFixedClient(t, http.StatusOK, nil, strings.NewReader(body)))
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > 20*uint64(len(body)) {
			t.Errorf("%s: error=%v after allocating %d bytes for a body of %d", name, err, allocatedBytes, len(body))
		}
	}
}

func TestOversizedProofIsNotReadToItsEnd(t *testing.T) {
	body := bytes.NewReader(make([]byte, 80<<20))
	if _, err := newFixedClient(t, http.StatusOK, nil, body).GetLatestFinalityProof(t.Context()); err == nil || body.Len() == 0 {
		t.Fatalf("error=%v with %d bytes unread, expected a refusal before the end", err, body.Len())
	}
}

func TestInvalidHandoffEndsTheDownload(t *testing.T) {
	network, requestCount := sdktest.NewNetwork(1, 1), 0
	advanceSlots(network, 3)
	network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if strings.HasSuffix(path, "/handoffs") {
			requestCount++
			return ssz.MarshalUnchecked(&types.Handoffs{Records: make([]types.FinalizedRecord, 1)})
		}
		var anchor types.CheckpointAnchor
		requireNoError(t, ssz.Unmarshal(body, &anchor))
		anchor.Record.SetNumber = 200
		return ssz.MarshalUnchecked(&anchor)
	}})
	if _, err := newVerifier(t, network).GetAccount(t.Context(), network.Nodes[0].NewClient(), 0); err == nil || requestCount != 1 {
		t.Fatalf("error=%v after %d requests, expected a refusal after 1", err, requestCount)
	}
}

func TestErrorResponseIsBoundedAndEscaped(t *testing.T) {
	body := strings.NewReader(`{"error":"syncing\n","message":"\nsettled\u001b[2J"}`)
	_, err := newFixedClient(t, http.StatusServiceUnavailable, http.Header{"Retry-After": {"65535"}}, body).GetGenesis(t.Context())
	if delay := sdk.GetRetryAfter(err); delay <= 0 || delay > time.Minute {
		t.Errorf("retry delay=%s, expected at most a minute", delay)
	}
	for _, err := range []error{err, sdk.TransferStatus{Code: "x\n", Message: "\x1b[2J"}.Err()} {
		if strings.ContainsAny(err.Error(), "\n\x1b") {
			t.Errorf("error=%q has a control character", err)
		}
	}
}

// A node that is cut off from its peers gives no error.
func TestWaitForTransferLeavesAStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, isolated := sdktest.NewNetwork(1, 2), sdktest.NewNetwork(1, 2)
		submitTransfers(t, isolated, isolated.Nodes[0].NewClient(), 7)
		id := submitTransfers(t, network, network.Nodes[1].NewClient(), 7)[0]
		advanceSlots(network, 3)
		pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.String(), network.Nodes[0].URL()) {
				return isolated.RoundTrip(request)
			}
			return network.RoundTrip(request)
		}))
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3500*time.Millisecond, errors.New("no result"))
		defer cancel()
		if status, err := pool.WaitForTransfer(ctx, id, true); err != nil || status.Status != sdk.StatusSettled {
			t.Fatalf("status=%s error=%v, expected settled", status.Status, err)
		}
	})
}

func TestFeedNeedsAVerifier(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	pool, err := sdk.NewPool([]string{network.Nodes[0].URL()}, sdk.Options{Transport: network})
	requireNoError(t, err)
	if err := pool.FollowFeed(t.Context(), 1, sdk.Cursor{}, nil); !errors.Is(err, sdk.ErrNoVerifier) {
		t.Fatalf("error=%v, expected ErrNoVerifier", err)
	}
}

// Every node answers at once until the pool uses it, and then takes three seconds.
func TestPoolBacksOffWhenEveryNodeIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 3)
		var pool *sdk.Pool
		pool = network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.String(), pool.GetCurrent().URL()) {
				_ = sdk.Sleep(request.Context(), 3*time.Second) // RoundTrip tests the context.
			}
			return network.RoundTrip(request)
		}))
		defer pool.Watch(func(sdk.Event) {})()
		changeCount := 0
		for range 120 {
			previous := pool.GetCurrent()
			time.Sleep(time.Second)
			if pool.GetCurrent() != previous {
				changeCount++
			}
		}
		if changeCount > 6 {
			t.Errorf("the pool changed its node %d times in two minutes, expected at most 6", changeCount)
		}
	})
}

// A second request to a silent node would delay the failover by another timeout.
func TestFailedBlockDownloadIsNotRepeatedAtTheSameNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsPaused: true})
		verifier, client, startTime := network.NewPool(0, network).GetVerifier(), network.Nodes[0].NewClient(), time.Now()
		failures := make(chan error)
		for range 2 {
			go func() {
				_, err := verifier.GetBlock(t.Context(), client, network.GenesisRoot)
				failures <- err
			}()
		}
		if first, second := <-failures, <-failures; first == nil || second == nil || time.Since(startTime) > sdk.DefaultTimeout {
			t.Errorf("errors %v and %v after %s, expected both after %s", first, second, time.Since(startTime), sdk.DefaultTimeout)
		}
	})
}

// A node with a hung disk still answers node/syncing, so it is behind but not silent.
func TestRequestToANodeThatFallsBehindIsAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, stalled := sdktest.NewNetwork(1, 2), sdktest.NewNetwork(1, 1)
		pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if !strings.HasPrefix(request.URL.String(), network.Nodes[0].URL()) {
				return network.RoundTrip(request)
			}
			if strings.Contains(request.URL.Path, "/accounts/") {
				<-request.Context().Done()
			}
			return stalled.RoundTrip(request)
		}))
		defer network.RunSlots(func(int) { network.Advance() })()
		defer pool.Watch(func(sdk.Event) {})()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := pool.GetAccount(ctx, 0)
		requireNoError(t, err)
	})
}
