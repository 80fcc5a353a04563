package sdk_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func loadDocument(t *testing.T) *openapi3.T {
	t.Helper()
	document, err := openapi3.NewLoader().LoadFromFile("../spec/openapi.yaml")
	requireNoError(t, err)
	requireNoError(t, document.Validate(t.Context()))
	return document
}

// newValidatingTransport fails the test if a request or a response does not match the document.
func newValidatingTransport(t *testing.T, network *sdktest.Network) http.RoundTripper {
	document := loadDocument(t)
	document.Servers = nil
	router, err := legacy.NewRouter(document)
	requireNoError(t, err)
	return sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		route, parameters, err := router.FindRoute(request)
		if err != nil {
			t.Errorf("%s %s: %v", request.Method, request.URL, err)
			return nil, err
		}
		options := &openapi3filter.Options{IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
		input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
		if err := openapi3filter.ValidateRequest(t.Context(), input); err != nil {
			t.Errorf("request %s: %v", request.URL, err)
		}
		response, err := network.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(body))
		output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Options: options}
		if err := openapi3filter.ValidateResponse(t.Context(), output.SetBodyBytes(body)); err != nil {
			t.Errorf("response of %s: %v", request.URL, err)
		}
		return response, err
	})
}

func TestOpenAPIHasExactlyTheEndpointsOfTheChapter(t *testing.T) {
	chapter, err := os.ReadFile("../spec/api.md")
	requireNoError(t, err)
	parameterPattern := regexp.MustCompile(`\{[^}]*\}`)
	documented := map[string]bool{}
	for path, item := range loadDocument(t).Paths.Map() {
		for method := range item.Operations() {
			documented[method+" "+parameterPattern.ReplaceAllString(path, "{}")] = true
		}
	}
	delete(documented, "GET /metrics") // It is in node.md.
	rowPattern := regexp.MustCompile("(?m)^\\| `(?:(GET|POST) ([^`?]+)|((?:node|beacon)/[^`]+|events))")
	for _, row := range rowPattern.FindAllStringSubmatch(string(chapter), -1) {
		endpoint := row[1] + " /puddlewick/v1/" + row[2]
		if row[1] == "" {
			endpoint = "GET /eth/v1/" + row[3]
		}
		endpoint = parameterPattern.ReplaceAllString(endpoint, "{}")
		if !documented[endpoint] {
			t.Errorf("openapi.yaml lacks %s", endpoint)
		}
		delete(documented, endpoint)
	}
	if len(documented) > 0 {
		t.Errorf("api.md lacks %v", documented)
	}
}

func TestOpenAPIRefusesInconsistentAnswers(t *testing.T) {
	schema := loadDocument(t).Components.Schemas["Answer"].Value
	id, block := `"id":"0x`+strings.Repeat("a", 96)+`"`, `"block_slot":"1","block_position":"1","index":"0","block_root":"0x`+strings.Repeat("b", 64)+`"`
	for fields, isValid := range map[string]bool{
		id + `,"status":"settled","finalized":true,` + block:                                                  true,
		id + `,"status":"pending","finalized":false,"error":"stale_key"`:                                      true,
		id + `,"status":"settled","finalized":false,` + block:                                                 false,
		id + `,"status":"settled","finalized":true`:                                                           false,
		id + `,"status":"rejected","finalized":true,` + block:                                                 false,
		id + `,"status":"pending","finalized":false,` + block:                                                 false,
		id + `,"error":"nonce_gap","message":"m","retryable":true`:                                            false,
		id + `,"error":"` + string(sdk.ErrPoolFull) + `","message":"m","retryable":false`:                     false,
		id + `,"error":"nonce_gap","message":"m","retryable":true,"expected_nonce":1`:                         false,
		`"id":"0x` + strings.Repeat("A", 96) + `","status":"rejected","reason":"superseded","finalized":true`: false,
	} {
		var value any
		requireNoError(t, json.Unmarshal([]byte("{"+fields+"}"), &value))
		if err := schema.VisitJSON(value); (err == nil) != isValid {
			t.Errorf("{%s}: error=%v, expected valid=%t", fields, err, isValid)
		}
	}
}
