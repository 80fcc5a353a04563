//go:build gatewayfaults && linux

package faults_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	payLine     = "POST /v1/instant-payments"
	outcomeLine = "POST /v1/instant-outcomes"
	pollLine    = "GET /v1/inbox"
	decideLine  = "PUT /v1/inbox/"
	acceptance  = `{"decision":"accept"}`
	retryDelay  = 250 * time.Millisecond
	// requestTimeout is above the 9 s that a gateway waits for an outcome.
	requestTimeout = 11 * time.Second
)

type item struct{ ID, Message string }

// bank follows docs/bank/instant-payments.md, and uses none of the gateway's code. The checker judges its answers.
type bank struct {
	network          *network
	member           int
	client           *http.Client
	token, readToken string
	// beforeAnswer, unless nil, is called for each offer of an item. Set it before answerItems.
	beforeAnswer func(item)

	mutex sync.Mutex
	// storedItems has the accepted ones by id, and isCredited is the unique constraint on transfer ids.
	storedItems map[string]string
	isCredited  map[string]bool
}

func newBank(n *network, member int, client *http.Client) *bank {
	return &bank{network: n, member: member, client: client, storedItems: map[string]string{}, isCredited: map[string]bool{}}
}

// sendRequest records the exchange.
func (b *bank) sendRequest(ctx context.Context, gatewayIndex int, line, body string) exchange {
	e := b.sendUnrecorded(ctx, gatewayIndex, b.token, line, body)
	b.network.recorder.updateRecord(func(r *record) { r.Exchanges = append(r.Exchanges, e) })
	return e
}

func (b *bank) sendUnrecorded(ctx context.Context, gatewayIndex int, token, line, body string) (e exchange) {
	e = exchange{Member: b.member, Gateway: gatewayIndex % gatewayCount, SentAt: time.Now(), Line: line, Request: body}
	defer func() { e.EndedAt = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(ctx, method, b.network.gateways[b.member][e.Gateway].url+target, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := b.client.Do(request)
	if err != nil {
		return e
	}
	defer response.Body.Close()
	if content, err := io.ReadAll(response.Body); err == nil {
		e.HTTPStatus, e.Header, e.Response = response.StatusCode, response.Header, string(content)
	}
	return e
}

// repeatRequest starts at gatewayIndex and adds step for each retry, until the answer is final or the test times out.
func (b *bank) repeatRequest(gatewayIndex, step int, line, body string) exchange {
	for ctx := b.network.Ctx; ; gatewayIndex += step {
		e := b.sendRequest(ctx, gatewayIndex, line, body)
		isCancellationFinal := e.HTTPStatus == http.StatusOK && strings.Contains(e.Response, `"finalized":true`)
		if e.parseOutcome().IsFinal || isCancellationFinal || e.HTTPStatus == http.StatusBadRequest || sdk.Sleep(ctx, retryDelay) != nil {
			return e
		}
	}
}

func (b *bank) waitForOutcome(gatewayIndex int, line, body string) outcome {
	return b.repeatRequest(gatewayIndex, 1, line, body).parseOutcome()
}

// answerItems polls both gateways until ctx ends, and returns when every accepted item has a final outcome.
func (b *bank) answerItems(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for gatewayIndex := range gatewayCount {
		tasks.Go(func() {
			for ctx.Err() == nil {
				var page struct{ Data []json.RawMessage }
				if json.Unmarshal([]byte(b.sendRequest(ctx, gatewayIndex, pollLine, "").Response), &page) != nil {
					_ = sdk.Sleep(ctx, retryDelay) // The loop tests ctx.
				}
				for _, encoded := range page.Data {
					tasks.Go(func() { b.answerItem(gatewayIndex, string(encoded)) })
				}
			}
		})
	}
}

func (b *bank) answerItem(gatewayIndex int, encoded string) {
	var offered item
	if err := json.Unmarshal([]byte(encoded), &offered); err != nil {
		b.network.Errorf("item=%s: %v", encoded, err)
	}
	if b.beforeAnswer != nil {
		b.beforeAnswer(offered)
	}
	if strings.Contains(offered.Message, closedCustomer) {
		b.sendRequest(b.network.Ctx, gatewayIndex, decideLine+offered.ID, `{"decision":"refuse","reason":"AC04"}`)
		return
	}
	b.mutex.Lock()
	_, isRepeated := b.storedItems[offered.ID]
	b.storedItems[offered.ID] = encoded
	b.mutex.Unlock()
	b.sendRequest(b.network.Ctx, gatewayIndex, decideLine+offered.ID, acceptance)
	if isRepeated || !strings.Contains(encoded, `"expiry_slot"`) {
		return
	}
	result := b.waitForOutcome(gatewayIndex+int(offered.ID[2]), outcomeLine, encoded)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if result.Status == statusSettled && !b.isCredited[result.TransferID] {
		b.isCredited[result.TransferID] = true
		b.network.recorder.updateRecord(func(r *record) { r.Credits = append(r.Credits, credit{b.member, result.TransferID, offered.Message}) })
	}
}

// startBanks returns a function that ends the polls, and waits for the outcomes of all accepted items.
func (n *network) startBanks() (stop func()) {
	ctx, cancel := context.WithCancel(n.Ctx)
	var banks sync.WaitGroup
	for _, b := range n.banks {
		banks.Go(func() { b.answerItems(ctx) })
	}
	return func() {
		cancel()
		banks.Wait()
	}
}

// repeatAtEveryGateway asks both of a bank's gateways for the final answer to each of its payments, returns and stored items.
func (n *network) repeatAtEveryGateway() {
	var exchanges []exchange
	n.recorder.updateRecord(func(r *record) { exchanges = slices.Clone(r.Exchanges) })
	var requests sync.WaitGroup
	isRepeated, openRequests := map[string]bool{}, make(chan struct{}, 64)
	for _, e := range exchanges {
		if !e.isOrder() && e.Line != outcomeLine || isRepeated[e.Request] {
			continue
		}
		isRepeated[e.Request] = true
		openRequests <- struct{}{}
		requests.Go(func() {
			for gatewayIndex := range gatewayCount {
				n.banks[e.Member].repeatRequest(gatewayIndex, 0, e.Line, e.Request)
			}
			<-openRequests
		})
	}
	requests.Wait()
}

// findItem returns the stored item with uetr, or "".
func (b *bank) findItem(uetr sdk.UETR) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, encoded := range b.storedItems {
		if strings.Contains(encoded, uetr.String()) {
			return encoded
		}
	}
	return ""
}
