package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestClientFollowsItsTokenFile(t *testing.T) {
	network, path, validToken := sdktest.NewNetwork(1, 1), filepath.Join(t.TempDir(), "api.token"), "first"
	requireNoError(t, os.WriteFile(path, []byte(validToken), 0o600))
	options, err := sdk.ReadOptions(path, "")
	requireNoError(t, err)
	refusalCount := 0
	options.Transport = sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if request.Header.Get("Authorization") != "Bearer "+validToken {
			refusalCount++
			return &http.Response{StatusCode: 401, Request: request, Body: io.NopCloser(strings.NewReader(`{"code":401,"error":"unauthorized"}`))}, nil
		}
		request.URL.Host = "node0.invalid"
		return network.RoundTrip(request)
	})
	client, err := sdk.NewClient("https://node0.invalid", options)
	requireNoError(t, err)
	for _, suffix := range []string{".next", ""} {
		validToken += "+"
		if _, err := client.GetSyncStatus(t.Context()); !sdk.IsPermanent(err) {
			t.Errorf("error=%v without a valid token, expected the node's refusal", err)
		}
		requireNoError(t, os.WriteFile(path+suffix, []byte(validToken+"\n"), 0o600))
		_, firstError := client.GetSyncStatus(t.Context())
		refusalCount = 0
		_, secondError := client.GetSyncStatus(t.Context())
		if err := errors.Join(firstError, secondError); err != nil || refusalCount > 0 {
			t.Errorf("suffix=%q: error=%v refusalCount=%d, expected the client to keep the new token", suffix, err, refusalCount)
		}
	}
}

// newSlowResponse has a body that arrives in chunkCount chunks, each after interval.
func newSlowResponse(ctx context.Context, chunkCount, chunkBytes int, interval time.Duration) *http.Response {
	reader, writer := io.Pipe()
	go func() {
		for ; chunkCount > 0 && sdk.Sleep(ctx, interval) == nil; chunkCount-- {
			_, _ = writer.Write(make([]byte, chunkBytes)) // The loop tests ctx.
		}
		writer.CloseWithError(context.Cause(ctx))
	}()
	return &http.Response{StatusCode: 200, Body: reader}
}

func TestDownloadTimesOutOnlyBelowTheMinimumRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for chunkBytes, expected := range map[int]error{60_000: nil, 1000: context.DeadlineExceeded} {
			client, err := sdk.NewClient("http://node0.invalid", sdk.Options{Transport: sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				return newSlowResponse(request.Context(), 100, chunkBytes, time.Second), nil
			})})
			requireNoError(t, err)
			if _, _, err := client.GetBytes(t.Context(), "/block"); !errors.Is(err, expected) {
				t.Errorf("error=%v at %d bytes a second, expected %v", err, chunkBytes, expected)
			}
		}
	})
}

func TestPoolRepeatsARequestWhoseConnectionIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 3)
		for _, hasHeader := range []bool{false, true} {
			var requestCount atomic.Int64
			pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if !strings.Contains(request.URL.Path, "accounts") || requestCount.Add(1) > 1 {
					return network.RoundTrip(request)
				}
				if hasHeader {
					return newSlowResponse(request.Context(), 1, 1, time.Hour), nil
				}
				return nil, sdk.Sleep(request.Context(), time.Hour)
			}))
			startTime := time.Now()
			_, err := pool.GetAccount(t.Context(), 0)
			if duration := time.Since(startTime); err != nil || duration > 2*time.Second {
				t.Errorf("hasHeader=%t: error=%v after %s, expected an answer within 2s", hasHeader, err, duration)
			}
		}
	})
}

func TestPoolReturnsToItsFirstNodeAfterEveryRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 2)
		time.Sleep(time.Until(time.Unix(int64(network.Config.GenesisTime), 0)))
		defer network.RunSlots(func(int) { network.Advance() })()
		pool, slotDuration := network.NewPool(0, network), time.Duration(network.Config.SlotDurationMs)*time.Millisecond
		defer pool.Watch(func(sdk.Event) {})()
		for restartCount := range 6 {
			for _, expectedIndex := range []int{1, 0} {
				network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: expectedIndex == 1})
				time.Sleep(5 * slotDuration)
				if actual := pool.GetCurrent().URL(); actual != network.Nodes[expectedIndex].URL() {
					t.Fatalf("restartCount=%d: the pool uses %s, expected node %d", restartCount, actual, expectedIndex)
				}
			}
			time.Sleep(20 * slotDuration)
		}
	})
}

// The nodes answer every status query at once. If all are that slow, the call still succeeds.
func TestPoolLeavesANodeThatWithholdsOneKindOfAnswer(t *testing.T) {
	for slowCount, maxDuration := range map[int]time.Duration{1: 4 * time.Second, 3: 25 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.NewNetwork(1, 3)
			pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				isSlow := request.URL.String() < fmt.Sprintf("http://node%d", slowCount)
				if isSlow && strings.Contains(request.URL.Path, "accounts") {
					_ = sdk.Sleep(request.Context(), 20*time.Second) // The request then fails by itself.
				}
				return network.RoundTrip(request)
			}))
			startTime := time.Now()
			if _, err := pool.GetHeadAccount(t.Context(), 0); err != nil || time.Since(startTime) > maxDuration {
				t.Errorf("slowCount=%d: error=%v after %s, expected an answer within %s", slowCount, err, time.Since(startTime), maxDuration)
			}
		})
	}
}
