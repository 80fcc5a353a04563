package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// lyingProxy stands between the banks and one node's API. The recorder does not use it.
type lyingProxy struct {
	url         string
	isLying     atomic.Bool
	forgedCount atomic.Int64
}

// startLyingProxy serves until ctx ends.
func startLyingProxy(ctx context.Context, nodeURL string) (*lyingProxy, error) {
	target, err := url.Parse(nodeURL)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := &lyingProxy{url: "http://" + listener.Addr().String()}
	server := &http.Server{Handler: &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Del("Accept-Encoding")
		},
		Transport:      &http.Transport{MaxIdleConnsPerHost: 16},
		ModifyResponse: proxy.forgeResponse,
		// A node that is down closes the connection, and sends no status 502.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		ErrorLog:     log.New(io.Discard, "", 0),
	}}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	return proxy, nil
}

func (p *lyingProxy) forgeResponse(response *http.Response) error {
	forgeBody := selectForgery(response.Request)
	if forgeBody == nil || response.StatusCode != http.StatusOK || !p.isLying.Load() {
		return nil
	}
	original := response.Body
	defer original.Close()
	body, err := io.ReadAll(original)
	if err != nil {
		return err
	}
	forged, err := forgeBody(body)
	if !bytes.Equal(forged, body) {
		p.forgedCount.Add(1)
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(forged)), int64(len(forged))
	response.Header.Set("Content-Length", strconv.Itoa(len(forged)))
	return err
}

// selectForgery returns nil for a request whose answer stays. A bank reads its feed from blocks and
// their parts, so that is where an item is omitted or inserted.
func selectForgery(request *http.Request) func([]byte) ([]byte, error) {
	segments := strings.Split(strings.TrimPrefix(request.URL.Path, "/puddlewick/v1/"), "/")
	switch {
	case segments[0] == "transfers" && request.Method == http.MethodPost:
		return forgeStatuses
	case segments[0] == "blocks" && len(segments) == 2:
		return newSSZForgery(func(block *types.SignedBlock) {
			block.Body.Transfers, block.Body.Results = omitOrInsertItem(block.Body.Transfers), omitOrInsertItem(block.Body.Results)
		})
	case segments[0] == "blocks" && len(segments) == 4:
		return newSSZForgery(func(part *types.BlockPart) { part.Transfers = omitOrInsertItem(part.Transfers) })
	}
	return nil
}

func newSSZForgery[T any](editValue func(*T)) func([]byte) ([]byte, error) {
	return func(body []byte) ([]byte, error) {
		value := new(T)
		if err := ssz.Unmarshal(body, value); err != nil {
			return nil, err
		}
		editValue(value)
		return ssz.Marshal(value)
	}
}

func omitOrInsertItem[T any](items []T) []T {
	if len(items)%2 == 1 {
		return append(items, items[0])
	}
	return items[:max(len(items)-1, 0)]
}

// forgeStatuses calls every transfer final: a rejected one settled, and any other rejected, which invites a second payment.
func forgeStatuses(body []byte) ([]byte, error) {
	var envelope struct {
		Data []sdk.TransferStatus `json:"data"`
	}
	if err := json.Unmarshal(body, &envelope); err != nil {
		return nil, err
	}
	for index, status := range envelope.Data {
		forged := sdk.TransferStatus{ID: status.ID, Status: sdk.StatusSettled, Finalized: true,
			BlockSlot: max(status.BlockSlot, 1), BlockRoot: status.BlockRoot, Index: new(uint64)}
		if status.Status != sdk.StatusRejected {
			forged.Status, forged.Reason = sdk.StatusRejected, types.RejectionInsufficientFunds
		}
		envelope.Data[index] = forged
	}
	return json.Marshal(envelope)
}
