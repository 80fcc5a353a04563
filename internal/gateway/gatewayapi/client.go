package gatewayapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http2"

	"puddlewick.example/puddlewick/sdk"
)

// maxResponseBytes is above the largest page of credits, about 5 MiB.
const maxResponseBytes = 16 << 20

// Wait is how far a payment must have come before the gateway answers.
type Wait string

// The values of the wait parameter.
const (
	WaitAcknowledged Wait = "acknowledged"
	WaitIncluded     Wait = "included"
	WaitFinalized    Wait = "finalized"
)

// Client calls one gateway. It never retries, has no timeout besides the context's, and is safe for concurrent use.
type Client struct {
	baseURL, token string
	transport      http.RoundTripper
}

// NewClient uses the Token, RootCAs and Transport of options. It does not connect.
func NewClient(gatewayURL string, options sdk.Options) (*Client, error) {
	parsed, err := url.Parse(gatewayURL)
	isValid := err == nil && parsed.Hostname() != "" && parsed.User == nil && parsed.RawQuery == ""
	if !isValid || parsed.Scheme != "https" && (parsed.Scheme != "http" || !sdk.IsLoopback(parsed.Hostname())) {
		return nil, errors.New("invalid gateway URL, expected https://HOST:PORT, or http on loopback")
	}
	transport := options.Transport
	if transport == nil {
		defaultTransport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS12}}
		//nolint:staticcheck // The HTTP/2 client in net/http of Go 1.26.8 has GO-2026-6611.
		err = http2.ConfigureTransport(defaultTransport)
		if err != nil {
			return nil, err
		}
		transport = defaultTransport
	}
	return &Client{strings.TrimRight(gatewayURL, "/"), findFirstToken(options.Token), transport}, nil
}

// ParseTokenLine returns the token on a line of a caller token file and the words after it, or "" for a blank line or a comment.
func ParseTokenLine(line string) (token string, scopeWords []string) {
	words := strings.Fields(line)
	if len(words) == 0 || strings.HasPrefix(words[0], "#") {
		return "", nil
	}
	return words[0], words[1:]
}

// findFirstToken accepts the gateway's own file, which has two tokens during a rotation.
func findFirstToken(content string) string {
	for line := range strings.Lines(content) {
		if token, _ := ParseTokenLine(line); token != "" {
			return token
		}
	}
	return ""
}

// PutPayment pays once. After any error, call it again with the same UETR.
func (c *Client) PutPayment(ctx context.Context, uetr sdk.UETR, order Order, wait Wait) (Payment, error) {
	body, err := json.Marshal(order)
	if err != nil {
		return Payment{}, err
	}
	return fetchData[Payment](ctx, c, http.MethodPut, formatPaymentPath(uetr, wait), body)
}

// GetPayment returns an outgoing payment, or ErrPaymentNotFound. It never pays. wait may be empty.
func (c *Client) GetPayment(ctx context.Context, uetr sdk.UETR, wait Wait) (Payment, error) {
	return fetchData[Payment](ctx, c, http.MethodGet, formatPaymentPath(uetr, wait), nil)
}

// GetIncomingPayments returns the finalized transfers to the member that have uetr, or ErrPaymentNotFound.
// A list of only settled ones may be incomplete.
func (c *Client) GetIncomingPayments(ctx context.Context, uetr sdk.UETR) ([]Payment, error) {
	var list IncomingList
	err := c.sendRequest(ctx, http.MethodGet, "/v1/incoming/"+uetr.String(), nil, &list)
	if !list.IsComplete {
		list.Data = slices.DeleteFunc(list.Data, func(payment Payment) bool { return payment.Status != sdk.StatusSettled })
	}
	if err == nil && len(list.Data) == 0 {
		err = NewError(ErrUnavailable, "no transfer with uetr=%s is known to have settled, but the gateway cannot rule one out", uetr)
	}
	if err != nil {
		return nil, fmt.Errorf("gateway %s: %w", c.baseURL, err)
	}
	return list.Data, nil
}

// GetSenderPayment is GetPayment for one sending account.
func (c *Client) GetSenderPayment(ctx context.Context, uetr sdk.UETR, sender uint64, wait Wait) (Payment, error) {
	path := fmt.Sprintf("%s?sender=%d", formatPaymentPath(uetr, ""), sender)
	if wait != "" {
		path += "&wait=" + url.QueryEscape(string(wait))
	}
	return fetchData[Payment](ctx, c, http.MethodGet, path, nil)
}

func formatPaymentPath(uetr sdk.UETR, wait Wait) string {
	path := "/v1/payments/" + uetr.String()
	if wait != "" {
		path += "?wait=" + url.QueryEscape(string(wait))
	}
	return path
}

func fetchData[T any](ctx context.Context, c *Client, method, path string, body []byte) (T, error) {
	var response Response[T]
	err := c.sendRequest(ctx, method, path, body, &response)
	if err != nil {
		err = fmt.Errorf("gateway %s: %w", c.baseURL, err)
	}
	return response.Data, err
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte, target any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := c.transport.RoundTrip(request) // An http.Client would follow redirects with the token.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		return json.Unmarshal(content, target)
	}
	var failure Error
	err = json.Unmarshal(content, &failure)
	if err != nil || failure.Code == "" {
		return fmt.Errorf("HTTP status=%d without a gateway's error body", response.StatusCode)
	}
	return &failure
}
