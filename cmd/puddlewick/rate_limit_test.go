package main

import (
	"math"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
)

// refuseStateDownloads makes the node answer the next refusalCount downloads of a state manifest with 429.
func (f *operatorFixture) refuseStateDownloads(refusalCount int64) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) == "manifest" && requestCount.Add(1) <= refusalCount {
			http.Error(writer, `{"code":429,"error":"rate_limited"}`, http.StatusTooManyRequests)
			return
		}
		f.network.Nodes[0].ServeHTTP(writer, request)
	}))
	f.t.Cleanup(server.Close)
	f.NodeURLs[0] = server.URL
}

func TestRateLimitedStateDownloadIsRetried(t *testing.T) {
	for name, line := range map[string]string{
		"draft":  "governance create issue --account 1 --amount 5 --output DIR/output",
		"revoke": "credential revoke 77 --skip-checksum --member 0 --output DIR/output",
		"issue":  "credential issue token --member-key DIR/member.key --output DIR/output",
	} {
		t.Run(name, func(t *testing.T) {
			f := newOperatorFixture(t)
			f.refuseStateDownloads(2)
			f.requireNoError(f.tryCommand(line))
		})
	}
}

func TestRateLimitedDraftEndsAtItsTimeout(t *testing.T) {
	f := newOperatorFixture(t)
	f.refuseStateDownloads(math.MaxInt64)
	f.expectFailure("governance create issue --account 1 --amount 5 --output DIR/output --timeout 1s", "--timeout=1s has passed")
}
