package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// The result codes of bench/cometbft.
const (
	codeOK           = 0
	codeWrongNonce   = 2
	codeBadSignature = 3
	codeMempoolFull  = 5
)

// client calls one validator.
type client struct {
	url  string
	http *http.Client
}

func newClient(url string) *client {
	return &client{url, &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: workload.MemberCount}}}
}

type response[T any] struct {
	Result T
	Error  *struct{ Data string }
}

// callBatch calls method once for each element of parameters, in one request.
func callBatch[T any](ctx context.Context, c *client, method string, parameters []map[string]any) ([]response[T], error) {
	var calls []map[string]any
	for index, value := range parameters {
		calls = append(calls, map[string]any{"jsonrpc": "2.0", "id": index, "method": method, "params": value})
	}
	body, err := json.Marshal(calls)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if body, err = io.ReadAll(answer.Body); err != nil {
		return nil, err
	}
	if bytes.HasPrefix(body, []byte("{")) { // CometBFT answers a batch of one without the array.
		body = fmt.Appendf(nil, "[%s]", body)
	}
	var responses []response[T]
	if err := json.Unmarshal(body, &responses); err != nil || len(responses) != len(calls) {
		return nil, fmt.Errorf("%s of %s answered %.200q, expected %d responses", method, c.url, body, len(calls))
	}
	return responses, nil
}

func (c *client) isReady(ctx context.Context) bool {
	responses, err := callBatch[struct {
		SyncInfo struct {
			Height       uint64 `json:"latest_block_height,string"`
			IsCatchingUp bool   `json:"catching_up"`
		} `json:"sync_info"`
	}](ctx, c, "status", []map[string]any{{}})
	return err == nil && responses[0].Result.SyncInfo.Height > 0 && !responses[0].Result.SyncInfo.IsCatchingUp
}

// queryLedger returns at least one value.
func (c *client) queryLedger(ctx context.Context, path string) ([]uint64, error) {
	responses, err := callBatch[struct{ Response struct{ Value []byte } }](ctx, c, "abci_query", []map[string]any{{"path": path}})
	if err != nil {
		return nil, err
	}
	encoded := responses[0].Result.Response.Value
	values := make([]uint64, max(1, len(encoded)/8))
	if _, err := binary.Decode(encoded, binary.LittleEndian, values); err != nil {
		return nil, fmt.Errorf("query path=%s of %s: %w (%v)", path, c.url, err, responses[0].Error)
	}
	return values, nil
}

type checkResult struct{ Code int }

func (c *client) submitTransfers(ctx context.Context, transfers []types.SignedTransfer) ([]response[checkResult], error) {
	parameters := make([]map[string]any, len(transfers))
	for index := range transfers {
		parameters[index] = map[string]any{"tx": ssz.MarshalUnchecked(&transfers[index])}
	}
	return callBatch[checkResult](ctx, c, "broadcast_tx_sync", parameters)
}
