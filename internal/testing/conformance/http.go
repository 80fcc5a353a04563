package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/spec"
)

const (
	jsonType      = "application/json"
	sszType       = "application/octet-stream"
	transfersPath = "/puddlewick/v1/transfers"
	eventsPath    = "/eth/v1/events"
)

// schema is spec/openapi.yaml.
type schema struct {
	document *openapi3.T
	router   routers.Router
}

func loadSchema() (*schema, error) {
	document, err := openapi3.NewLoader().LoadFromData(spec.OpenAPI)
	if err != nil {
		return nil, fmt.Errorf("load openapi.yaml: %w", err)
	}
	document.Servers = nil
	router, err := legacy.NewRouter(document)
	return &schema{document, router}, err
}

// validateJSON checks data against the component schema with that name.
func (s *schema) validateJSON(name string, data []byte) error {
	var value any
	if err := json.Unmarshal(data, &value); err != nil {
		return fmt.Errorf("body=%.100q: %w", data, err)
	}
	return s.document.Components.Schemas[name].Value.VisitJSON(value)
}

func (s *schema) validateResponse(request *http.Request, response *http.Response, body []byte) error {
	route, parameters, err := s.router.FindRoute(request)
	if err != nil { // The case asked for an unknown path or method.
		return s.validateJSON("Error", body)
	}
	options := &openapi3filter.Options{IncludeResponseStatus: true}
	options.WithCustomSchemaErrorFunc(func(err *openapi3.SchemaError) string {
		return fmt.Sprintf("/%s: %s", strings.Join(err.JSONPointer(), "/"), err.Reason)
	})
	input := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route},
		Status:                 response.StatusCode, Header: response.Header, Options: options,
	}
	return openapi3filter.ValidateResponse(request.Context(), input.SetBodyBytes(body))
}

// validatingTransport fails the case for each response that openapi.yaml does not allow.
type validatingTransport struct {
	h    *harness
	base *http.Transport
}

func (t *validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if err != nil || request.Method == http.MethodHead || (request.URL.Path == eventsPath && response.StatusCode == http.StatusOK) {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	err = t.h.schema.validateResponse(request, response, body)
	t.h.expectTrue(err == nil, "API-JSON-1: %s %.90s gave status=%d body=%.200q, against openapi.yaml: %v",
		request.Method, request.URL.RequestURI(), response.StatusCode, body, err)
	buffered := *response
	buffered.Body = io.NopCloser(bytes.NewReader(body))
	return &buffered, nil
}

// answer is a complete HTTP response.
type answer struct {
	request string
	status  int
	header  http.Header
	body    []byte
}

// newRequest takes headers as pairs of a name and a value.
func (n *node) newRequest(method, path string, body []byte, headers ...string) *http.Request {
	request := requireValue(http.NewRequestWithContext(n.h.newTimeoutContext(), method, n.URL()+path, bytes.NewReader(body)))(n.h)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	if host := request.Header.Get("Host"); host != "" {
		request.Host = host
	}
	return request
}

func (n *node) sendRequest(method, path string, body []byte, headers ...string) answer {
	description := fmt.Sprintf("%s %.90s with headers=%.30q body=%.40q", method, path, headers, body)
	response, err := n.transport.RoundTrip(n.newRequest(method, path, body, headers...))
	n.h.requireNoError(err, description)
	defer response.Body.Close()
	return answer{description, response.StatusCode, response.Header, requireValue(io.ReadAll(response.Body))(n.h)}
}

func (n *node) sendGet(path string, headers ...string) answer {
	return n.sendRequest(http.MethodGet, path, nil, headers...)
}

func (n *node) sendPost(path, contentType string, body []byte, headers ...string) answer {
	return n.sendRequest(http.MethodPost, path, body, append(headers, "Content-Type", contentType)...)
}

func (h *harness) expectStatus(a answer, status int) {
	h.expectTrue(a.status == status, "%s: status=%d body=%.200q, expected %d", a.request, a.status, a.body, status)
}

func (h *harness) expectError(a answer, status int, code sdk.Code) {
	var actual sdk.Error
	err := json.Unmarshal(a.body, &actual)
	h.expectTrue(err == nil && a.status == status && actual.StatusCode == status && actual.Code == code,
		"%s: status=%d body=%.200q, expected %d %s", a.request, a.status, a.body, status, code)
	if a.status == http.StatusTooManyRequests || a.status == http.StatusServiceUnavailable {
		h.expectTrue(a.header.Get("Retry-After") != "", "API-ERROR-1: %s: status=%d without Retry-After", a.request, a.status)
	}
}

// getData decodes the data of a successful JSON response into target.
func (h *harness) getData(path string, target any) {
	a := h.node.sendGet(path)
	h.requireTrue(a.status == http.StatusOK, "%s: status=%d body=%.200q, expected 200", a.request, a.status, a.body)
	h.requireNoError(json.Unmarshal(a.body, &struct{ Data any }{target}), "decode "+path)
}
