package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/instant"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const (
	postInstant = "POST /v1/instant-payments"
	acceptance  = `{"decision":"accept"}`
)

// instantBanks are members 0 and 1 with two gateways each. It stands for their peer endpoints, whose URLs are indices of gateways.
type instantBanks struct {
	t        *testing.T
	network  *sdktest.Network
	gateways [2][2]*fixture
	isDown   [2][2]atomic.Bool
}

func runWithBanks(t *testing.T, test func(*testing.T, *instantBanks)) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		b := &instantBanks{t: t, network: network}
		for member := range b.gateways {
			for index := range b.gateways[member] {
				b.gateways[member][index] = newFixture(t, network, uint64(member), defaultLimits)
				b.gateways[member][index].instant.Peers = b
			}
		}
		test(t, b)
	})
}

func (b *instantBanks) CheckCredential(context.Context, uint64) error { return nil }

func (b *instantBanks) ListGateways(member uint64) []string {
	if member >= uint64(len(b.gateways)) {
		return nil
	}
	return []string{"0", "1"}
}

func (b *instantBanks) Send(ctx context.Context, route peer.Route, method, path string, body []byte) (peer.Response, error) {
	index, _ := strconv.Atoi(route.URL)
	if b.isDown[route.To][index].Load() {
		return peer.Response{}, errors.New("connection refused")
	}
	ctx, response := peer.WithCaller(ctx, peer.Caller{Member: route.From, LocalMember: route.To}), httptest.NewRecorder()
	b.gateways[route.To][index].servePeerRequest(response, httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(string(body))))
	return peer.Response{Status: response.Code, Body: response.Body.Bytes()}, nil
}

// inboxReader is a bank's system at one gateway.
type inboxReader struct {
	mutex sync.Mutex
	items []gatewayapi.InboxItem
}

// answerItems polls the inbox of f until the test ends, and answers each item with decision unless that is empty.
func (f *fixture) answerItems(decision string) *inboxReader {
	reader := &inboxReader{}
	var polling sync.WaitGroup
	f.t.Cleanup(polling.Wait)
	polling.Go(func() {
		for f.t.Context().Err() == nil {
			var page gatewayapi.Response[[]gatewayapi.InboxItem]
			if err := json.Unmarshal(f.checkResponse("GET /v1/inbox", "", http.StatusOK).Body.Bytes(), &page); err != nil {
				f.t.Error(err)
			}
			reader.mutex.Lock()
			reader.items = append(reader.items, page.Data...)
			reader.mutex.Unlock()
			for index := 0; decision != "" && index < len(page.Data); index++ {
				f.checkResponse("PUT /v1/inbox/"+page.Data[index].ID.String(), decision, http.StatusNoContent)
			}
		}
	})
	time.Sleep(time.Millisecond) // Simulated. The poll is open by then.
	return reader
}

func (r *inboxReader) listItems() []gatewayapi.InboxItem {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.items
}

func (r *inboxReader) encodeLastItem() string {
	items := r.listItems()
	encoded, _ := json.Marshal(items[len(items)-1])
	return string(encoded)
}

// checkOutcome repeats a request until it has a final pacs.002, and expects its status and reason, such as "RJCT AC04". It returns the transfer's id.
func (f *fixture) checkOutcome(line, body, expected string, expectedTexts ...string) string {
	f.t.Helper()
	header := http.Header{}
	for attempt := 0; attempt < 4 && header.Get(gatewayapi.HeaderIsFinal) != "true"; attempt++ {
		header = f.checkResponse(line, body, http.StatusOK).Header()
	}
	f.checkResponse(line, body, http.StatusOK, append(expectedTexts, "<TxSts>"+expected[:4])...)
	if actual := strings.TrimSpace(header.Get(gatewayapi.HeaderStatus) + " " + header.Get(gatewayapi.HeaderReason)); actual != expected {
		f.t.Errorf("%s: outcome=%q, expected %q", line, actual, expected)
	}
	return header.Get(gatewayapi.HeaderTransferID)
}

// formatInstantMessage is formatMessage for a payment that starts after delay.
func formatInstantMessage(delay time.Duration, replacements ...string) string {
	return formatMessage(append(replacements, "<DbtrAgt>", "<AccptncDtTm>"+time.Now().Add(delay).Format(time.RFC3339Nano)+"</AccptncDtTm><DbtrAgt>")...)
}

// formatReturn returns the request line and the pacs.004 for the payment of formatMessage.
func formatReturn(number int, amount string) (line, message string) {
	return fmt.Sprintf("PUT /v1/incoming/%s/returns/%d?sender=0", formatUETR(1), number), fmt.Sprintf(
		`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr><GrpHdr><MsgId>R</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs>
		<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
		<TxInf><OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="EUR">%s</RtrdIntrBkSttlmAmt></TxInf></PmtRtr></Document>`,
		time.Now().Format(time.RFC3339Nano), formatUETR(1), amount)
}

// sendItem returns the answer of member 1 to a request that no correct gateway would make.
func (b *instantBanks) sendItem(from uint64, item gatewayapi.InboxItem, message string) string {
	encoded, _ := json.Marshal(item)
	response, err := b.Send(b.t.Context(), peer.Route{From: from, To: 1, URL: "0"}, http.MethodPost,
		instant.RequestPath+"?item="+url.QueryEscape(string(encoded)), []byte(message))
	requireNoError(b.t, err)
	return string(response.Body)
}
