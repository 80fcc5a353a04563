package gateway

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const callerToken = "caller-token"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func loadOpenAPI(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile("../../docs/bank/gateway.openapi.yaml")
	requireNoError(t, err)
	document.Servers = nil
	return document
}

// runOnNetwork calls test in simulated time, with a network that finalizes a block in each slot.
func runOnNetwork(t *testing.T, test func(*testing.T, *sdktest.Network)) {
	runOnNodes(t, 1, test)
}

func runOnNodes(t *testing.T, nodeCount int, test func(*testing.T, *sdktest.Network)) {
	runWithOptions(t, sdktest.Options{Seed: 1, NodeCount: nodeCount}, test)
}

func runWithOptions(t *testing.T, options sdktest.Options, test func(*testing.T, *sdktest.Network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.New(options)
		time.Sleep(time.Until(time.Unix(int64(network.Config.GenesisTime), 0)))
		t.Cleanup(network.RunSlots(func(int) { network.Advance() }))
		test(t, network)
	})
}

type testLimits struct {
	Limits
	queuedCount int
	policy      *policy.File
	outboxPath  string // Empty for a new file.
}

var defaultLimits = testLimits{Limits: DefaultLimits, queuedCount: DefaultMaxQueuedCount}

// fixture is a gateway with an empty outbox. It checks every response against the OpenAPI file.
type fixture struct {
	*Gateway
	t       *testing.T
	openAPI routers.Router
}

func newFixture(t *testing.T, network *sdktest.Network, member uint64, limits testLimits) *fixture {
	return newFixtureOnNode(t, network, 0, member, limits)
}

func newFixtureOnNode(t *testing.T, network *sdktest.Network, nodeIndex int, member uint64, limits testLimits) *fixture {
	return newFixtureWithNodes(t, network, network.NewPool(nodeIndex, network), member, limits)
}

func newFixtureWithNodes(t *testing.T, network *sdktest.Network, nodes *sdk.Pool, member uint64, limits testLimits) *fixture {
	members := []uint64{member}
	outboxOptions := outbox.Options{Config: network.Config, Nodes: nodes, Keys: network, Members: members, DeliverAll: true, MaxQueuedCount: limits.queuedCount}
	outboxOptions.HasMappedAccounts = true
	ApplyPolicy(limits.policy, &outboxOptions)
	box, err := outbox.Open(cmp.Or(limits.outboxPath, filepath.Join(t.TempDir(), "outbox.db")), outboxOptions)
	requireNoError(t, err)
	t.Cleanup(func() { box.Close() })
	mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\nCCCCDEFF,2\nAAAADEFF002,4\n"))
	requireNoError(t, err)
	openAPI, err := legacy.NewRouter(loadOpenAPI(t))
	requireNoError(t, err)
	return &fixture{New(Options{
		Config: network.Config, Currency: paymentfile.Currency{Code: "EUR", Decimals: 2}, Outbox: box, Nodes: nodes, Members: members, Mapping: mapping,
		Tokens: NewCallerTokens(callerToken), Limits: limits.Limits, Policy: limits.policy, Logger: slog.New(slog.DiscardHandler),
	}), t, openAPI}
}

// sendRequest sends "METHOD target".
func (f *fixture) sendRequest(line, body string) (*http.Request, *httptest.ResponseRecorder) {
	method, target, _ := strings.Cut(line, " ")
	request, response := httptest.NewRequestWithContext(f.t.Context(), method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+callerToken)
	f.ServeHTTP(response, request)
	return request, response
}

// checkResponse is sendRequest, and expects a status and each text in the body.
func (f *fixture) checkResponse(line, body string, expectedStatus int, expectedTexts ...string) *httptest.ResponseRecorder {
	f.t.Helper()
	request, response := f.sendRequest(line, body)
	isExpected := response.Code == expectedStatus
	for _, text := range expectedTexts {
		isExpected = isExpected && strings.Contains(response.Body.String(), text)
	}
	if !isExpected {
		f.t.Errorf("%s %.200s: status=%d body=%s, expected %d and %q", line, body, response.Code, response.Body, expectedStatus, expectedTexts)
	}
	route, _, err := f.openAPI.FindRoute(request)
	if err == nil {
		err = openapi3filter.ValidateResponse(f.t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
			Status:                 response.Code, Header: response.Header(), Body: io.NopCloser(strings.NewReader(response.Body.String())),
			Options: &openapi3filter.Options{ExcludeResponseBody: response.Header().Get("Content-Type") == "application/xml"},
		})
	} else if expectedStatus == http.StatusNotFound || expectedStatus == http.StatusMethodNotAllowed {
		return response
	}
	if err != nil {
		f.t.Errorf("%s does not match the OpenAPI file: %v", line, err)
	}
	return response
}

func formatUETR(number int) string { return fmt.Sprintf("11111111-2222-4333-8444-%012d", number) }

func formatOrder(sender, recipient, amount uint64) string {
	return fmt.Sprintf(`{"sender":"%d","recipient":"%d","amount":"%d"}`, sender, recipient, amount)
}

// formatMessage returns a pacs.008 for 12.50 from account 0 to account 1 with UETR 1, after replacing pairs of strings.
func formatMessage(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
		<GrpHdr><MsgId>M1</MsgId><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
		<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>` + formatUETR(1) + `</UETR></PmtId>
		<IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><IntrBkSttlmDt>` + time.Now().Format(time.DateOnly) + `</IntrBkSttlmDt>
		<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt>
		<Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`)
}

func checkTransferCount(t *testing.T, network *sdktest.Network, account, expected uint64) {
	t.Helper()
	time.Sleep(5 * time.Second) // Simulated. Anything that was sent is final by then.
	actual, err := network.Nodes[0].NewClient().GetAccount(t.Context(), account)
	if err != nil || actual.Nonce != expected {
		t.Errorf("account=%d has nonce=%d and error=%v, expected %d transfers", account, actual.Nonce, err, expected)
	}
}
