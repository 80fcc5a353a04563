package sdk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

const (
	// DefaultTimeout is the default of Options.Timeout.
	DefaultTimeout = 30 * time.Second

	// NoOwnNodes is the Options.OwnNodeCount of a bank that uses only other members' nodes.
	NoOwnNodes = -1

	// nextTokenSuffix names the file of a token that works only after a rotation of its member's key.
	nextTokenSuffix = ".next"

	maxJSONBytes  = 64 << 20  // A batch of 10,000 statuses takes about 3 MiB.
	maxSSZBytes   = 1 << 30   // A state with 10 million accounts takes 640 MB.
	maxBlockBytes = 128 << 20 // The largest block has 2^19 transfers, which take 68 MB.
	maxProofBytes = 64 << 20  // Headers, records, handoffs, manifests and chunks.
	maxErrorBytes = 64 << 10

	mediaTypeJSON = "application/json"
	mediaTypeSSZ  = "application/octet-stream"
)

// Options configures a Client. The zero value suits a node on loopback.
type Options struct {
	// Token is the member's API token (API-AUTH-1).
	Token string
	// RootCAs verifies the node's certificate. Nil means the system's roots.
	RootCAs *x509.CertPool
	// Timeout bounds the wait for each 256 KiB of a response. A whole one, except an event stream, may take 20 times as long.
	// Zero means DefaultTimeout.
	Timeout time.Duration
	// GenesisRoot, unless zero, makes a Pool refuse a node of another chain.
	GenesisRoot types.Root
	// Verifier proves what a Pool reads from a feed. The outbox, ReadFeed and FollowFeed need it.
	Verifier *Verifier
	// OwnNodeCount nodes at the start of a Pool's list belong to the bank's own member. Only they are trusted
	// when they report pruned history, which has no proof. The default is none.
	OwnNodeCount int
	// Archive, unless nil, serves the finalized history that a node lacks. It is trusted no more than the node.
	Archive *archive.Archive
	// SkipsProofWait makes CallCurrent, Pool.GetAccount and Pool.ReadFeed answer at once from the nodes' highest proof, usually with
	// ErrNotCurrent. That saves up to a slot (journal/bug-1015-unproved-current.md). Turn it on where an answer may lack the latest blocks.
	SkipsProofWait bool
	// OnFailover, unless nil, is called when a Pool changes its node.
	OnFailover func(previous, next *Client, cause error)
	// OnRetry, unless nil, gets each error after which Pool.FollowFeed tries again.
	OnRetry func(error)
	// Transport replaces the default transport, which uses RootCAs and no proxy.
	Transport http.RoundTripper

	// tokenPath is the regular file from which ReadOptions has read Token, or empty.
	tokenPath string
}

// ReadOptions reads a token file, which only its owner may read, and a PEM file of certificates.
// Either path may be empty. When a node refuses the token, a Client reads that file again, and then its successor.
func ReadOptions(tokenPath, certificatePath string) (options Options, err error) {
	if tokenPath != "" {
		content, err := keys.ReadSecretFile(tokenPath)
		if err != nil {
			return options, fmt.Errorf("read token: %w", err)
		}
		options.Token = strings.TrimSpace(string(content))
		if options.Token == "" {
			return options, fmt.Errorf("token file %s is empty, expected 306 hex digits", tokenPath)
		}
		if info, err := os.Stat(tokenPath); err == nil && info.Mode().IsRegular() { // A pipe can be read only once.
			options.tokenPath = tokenPath
		}
	}
	if certificatePath != "" {
		content, err := os.ReadFile(certificatePath)
		if err != nil {
			return options, fmt.Errorf("read certificate: %w", err)
		}
		options.RootCAs = x509.NewCertPool()
		hasCertificate := options.RootCAs.AppendCertsFromPEM(content)
		if !hasCertificate {
			return options, fmt.Errorf("%s has no certificate, expected PEM", certificatePath)
		}
	}
	return options, nil
}

// Client calls the API of one node. It retries only with a renewed token, and is safe for concurrent use.
type Client struct {
	baseURL   string
	token     atomic.Pointer[string]
	tokenPath string
	timeout   time.Duration
	http      *http.Client
	isHedged  atomic.Bool // It belongs to a Pool: see downloadHedged.
	archive   *archive.Archive
	// unansweredSince, unless nil, is when downloadHedged repeated a request that has had no byte since.
	unansweredSince atomic.Pointer[time.Time]
	// prunedEndOrder follows the latest position that the node lacked and the archive had. Before it, the archive is asked first.
	prunedEndOrder atomic.Uint64

	mutex sync.Mutex
	// session ends the requests in flight when endSession is called. It is nil until the next request.
	session    context.Context
	endSession context.CancelCauseFunc
}

// NewClient returns a client for a URL such as http://127.0.0.1:5052. It does not connect.
func NewClient(nodeURL string, options Options) (*Client, error) {
	// The URL appears in errors and logs, so it must not be able to carry a secret.
	if strings.ContainsAny(nodeURL, "@?#") {
		return nil, errors.New("a node URL has a user name, a query or a fragment, expected http://HOST:PORT or https://HOST:PORT; pass a token in a file")
	}
	parsed, err := url.Parse(nodeURL)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("node URL=%q, expected http://HOST:PORT or https://HOST:PORT", nodeURL)
	}
	if options.Token != "" && parsed.Scheme == "http" && !IsLoopback(parsed.Hostname()) {
		return nil, fmt.Errorf("node URL=%q would expose the token, expected https", nodeURL)
	}
	transport := options.Transport
	if transport == nil {
		transport = &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig:     &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS12},
			TLSHandshakeTimeout: 10 * time.Second,
			MaxIdleConnsPerHost: 8,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		}
	}
	client := &Client{
		baseURL:   strings.TrimRight(nodeURL, "/"),
		tokenPath: options.tokenPath,
		archive:   options.Archive,
		timeout:   cmp.Or(options.Timeout, DefaultTimeout),
		http: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	client.token.Store(&options.Token)
	return client, nil
}

// IsLoopback reports whether host is localhost or a loopback address.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

// URL returns the node's base URL.
func (c *Client) URL() string { return c.baseURL }

// Close closes the idle connections. The client remains usable.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) getSession() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session == nil {
		c.session, c.endSession = context.WithCancelCause(context.Background())
	}
	return c.session
}

// abortRequests fails the requests in flight with cause. The client remains usable.
func (c *Client) abortRequests(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session != nil {
		c.endSession(cause)
		c.session = nil
	}
	c.Close()
}

// request describes one call. It is a POST if it has a contentType.
type request struct {
	path        string
	accept      string
	contentType string
	body        []byte
}

// openResponse sends a request and returns a response with a 2xx status, or an error.
func (c *Client) openResponse(ctx context.Context, r request) (*http.Response, error) {
	token := *c.token.Load()
	response, err := c.sendRequest(ctx, r, token)
	for _, suffix := range []string{"", nextTokenSuffix} {
		if c.tokenPath == "" || !errors.Is(err, ErrUnauthorized) {
			break
		}
		renewed, readError := ReadOptions(c.tokenPath+suffix, "")
		if readError != nil && suffix == "" {
			err = fmt.Errorf("%w; %w", err, readError)
		}
		if readError != nil || renewed.Token == token {
			continue
		}
		response, err = c.sendRequest(ctx, r, renewed.Token)
		if err == nil {
			c.token.Store(&renewed.Token)
		}
	}
	return response, err
}

// FindUsableToken returns the token in the file of ReadOptions if the node accepts it now,
// and otherwise the token in use. It does not change the token in use.
func (c *Client) FindUsableToken(ctx context.Context) string {
	token := *c.token.Load()
	renewed, err := ReadOptions(c.tokenPath, "")
	if err != nil || renewed.Token == "" || renewed.Token == token {
		return token
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	response, err := c.sendRequest(ctx, request{path: "/eth/v1/node/syncing", accept: mediaTypeJSON}, renewed.Token)
	if err != nil {
		return token
	}
	defer response.Body.Close()
	return renewed.Token
}

func (c *Client) sendRequest(ctx context.Context, r request, token string) (*http.Response, error) {
	method := http.MethodGet
	if r.contentType != "" {
		method = http.MethodPost
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, c.baseURL+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Accept", r.accept)
	if r.contentType != "" {
		httpRequest.Header.Set("Content-Type", r.contentType)
		// Every POST is idempotent. This lets net/http repeat one that met a closed idle connection.
		httpRequest.Header["Idempotency-Key"] = nil
	}
	if token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.http.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		return nil, readError(response)
	}
	return response, nil
}

func (c *Client) wrapResponseError(path string, cause error) error {
	return fmt.Errorf("response of %s%s: %w", c.baseURL, path, cause)
}

// envelope is a successful JSON response (API-JSON-1).
type envelope[T any] struct {
	Data      *T   `json:"data"`
	Finalized bool `json:"finalized"`
	// The feed's fields.
	NextCursor        *Cursor        `json:"next_cursor"`
	IsComplete        bool           `json:"is_complete"`
	FinalizedPosition types.Position `json:"finalized_position"`
}

// boundedList is a JSON array of at most MaxBatchSize elements. The limit on a response's size
// is not enough, because the three bytes of "{}," decode to a whole element.
type boundedList[T any] []T

func (l *boundedList[T]) UnmarshalJSON(encoded []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if token, err := decoder.Token(); err != nil || token != json.Delim('[') {
		return fmt.Errorf("data=%.50q, expected an array", encoded)
	}
	*l = make(boundedList[T], 0, min(bytes.Count(encoded, []byte("{")), MaxBatchSize))
	for decoder.More() {
		if len(*l) == MaxBatchSize {
			return fmt.Errorf("API-LIMIT-1: more than %d items", MaxBatchSize)
		}
		*l = append(*l, *new(T))
		if err := decoder.Decode(&(*l)[len(*l)-1]); err != nil {
			return err
		}
	}
	return nil
}

func fetchEnvelope[T any](ctx context.Context, c *Client, r request) (result envelope[T], err error) {
	r.accept = mediaTypeJSON
	response, err := c.fetchReply(ctx, r, maxJSONBytes)
	if err == nil {
		err = json.Unmarshal(response.body, &result)
		if err != nil {
			err = c.wrapResponseError(r.path, err)
		} else if result.Data == nil {
			err = c.wrapResponseError(r.path, fmt.Errorf("API-JSON-1: no data in %.100q", response.body))
		}
	}
	if err != nil {
		return envelope[T]{Data: new(T)}, err
	}
	return result, nil
}

func getData[T any](ctx context.Context, c *Client, path string) (T, error) {
	result, err := fetchEnvelope[T](ctx, c, request{path: path})
	return *result.Data, err
}

// GetBytes returns the undecoded body of an SSZ endpoint, such as
// /puddlewick/v1/states/head, and its Puddlewick-Finalized header.
func (c *Client) GetBytes(ctx context.Context, path string) (body []byte, isFinalized bool, err error) {
	return c.getBytes(ctx, path, maxSSZBytes)
}

func (c *Client) getBytes(ctx context.Context, path string, maxBytes int64) (body []byte, isFinalized bool, err error) {
	response, err := c.fetchReply(ctx, request{path: path, accept: mediaTypeSSZ}, maxBytes)
	return response.body, response.header.Get("Puddlewick-Finalized") == "true", err
}

func getSSZ[T any](ctx context.Context, c *Client, path string, maxBytes int64) (value *T, isFinalized bool, err error) {
	body, isFinalized, err := c.getBytes(ctx, path, maxBytes)
	if err != nil {
		return nil, false, err
	}
	value = new(T)
	if err := ssz.Unmarshal(body, value); err != nil {
		return nil, false, c.wrapResponseError(path, err)
	}
	return value, isFinalized, nil
}
