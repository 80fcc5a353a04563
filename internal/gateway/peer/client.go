package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// redialDelay is how long a failed connection attempt answers further requests.
const redialDelay = 250 * time.Millisecond

// Route is a request's own member From, and the URL of a gateway that must prove to be member To's.
type Route struct {
	From, To uint64
	URL      string
}

// Response is a gateway's answer. Body has at most MaxBodyBytes.
type Response struct {
	Status int
	Body   []byte
}

// reachability orders a member's gateways.
type reachability int

const (
	connected reachability = iota - 1
	untried
	unreachable
)

// connection is shared by the requests of one Route. Its fields are immutable once dialled is closed.
type connection struct {
	dialled     chan struct{}
	client      *http2.ClientConn //nolint:staticcheck // The HTTP/2 client in net/http of Go 1.26.8 has GO-2026-6611.
	certificate *x509.Certificate
	err         error
	finishedAt  time.Time
}

// ListGateways returns the URLs that the directory has for member: within a file, connected ones first and those that have failed last.
// Files take turns, so that the rows of one cannot hide another's.
func (e *Endpoint) ListGateways(member uint64) (urls []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	compareReachability := func(a, b string) int {
		return cmp.Compare(e.reachability[target{member, a}], e.reachability[target{member, b}])
	}
	var urlsByTurn [][]string
	for _, list := range (*e.directory.listsByMember.Load())[member] {
		for turn, url := range slices.SortedStableFunc(slices.Values(list), compareReachability) {
			if turn == len(urlsByTurn) {
				urlsByTurn = append(urlsByTurn, nil)
			}
			urlsByTurn[turn] = append(urlsByTurn[turn], url)
		}
	}
	for _, turnURLs := range urlsByTurn {
		slices.SortStableFunc(turnURLs, compareReachability)
	}
	return slices.Concat(urlsByTurn...)
}

// Send makes one request with a JSON body, and never repeats it. It sends nothing, not even the path,
// unless the other side has a credential of route.To that is valid now.
func (e *Endpoint) Send(ctx context.Context, route Route, method, path string, body []byte) (Response, error) {
	response, err := e.sendRequest(ctx, route, method, path, body)
	if err != nil {
		return Response{}, fmt.Errorf("gateway=%s of member=%d: %w", route.URL, route.To, err)
	}
	return response, nil
}

func (e *Endpoint) sendRequest(ctx context.Context, route Route, method, path string, body []byte) (Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, route.URL+path, bytes.NewReader(body))
	if err != nil {
		return Response{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	shared := e.getConnection(route)
	select {
	case <-shared.dialled:
	case <-ctx.Done():
		return Response{}, context.Cause(ctx)
	}
	if shared.err != nil {
		return Response{}, shared.err
	}
	if err := e.registry.checkMember(shared.certificate, route.To); err != nil {
		shared.client.Close() // A new connection gets a renewed credential.
		return Response{}, err
	}
	response, err := shared.client.RoundTrip(request)
	if err != nil {
		if !shared.isUsable() {
			e.setReachability(route, unreachable)
		}
		return Response{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, MaxBodyBytes+1))
	if len(content) > MaxBodyBytes {
		return Response{}, fmt.Errorf("the response exceeds the limit of %d bytes", MaxBodyBytes)
	}
	return Response{response.StatusCode, content}, err
}

// getConnection starts to dial unless route has a usable connection.
func (e *Endpoint) getConnection(route Route) *connection {
	e.mutex.Lock()
	existing := e.connections[route]
	e.mutex.Unlock()
	if existing != nil && existing.isUsable() {
		return existing
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connections[route] != existing {
		return e.connections[route]
	}
	next := &connection{dialled: make(chan struct{})}
	e.connections[route] = next
	go func() { // The attempt outlives a request that is cancelled, because others share it.
		defer close(next.dialled)
		next.err = e.dialGateway(route, next)
		next.finishedAt = time.Now()
		if next.err != nil {
			e.setReachability(route, unreachable)
			e.logRefusal("connecting to a gateway failed", fmt.Errorf("url=%s of member=%d: %w", route.URL, route.To, next.err))
			return
		}
		e.setReachability(route, connected)
	}()
	return next
}

// isUsable is true while the connection is being dialled, and for redialDelay after that has failed.
func (c *connection) isUsable() bool {
	select {
	case <-c.dialled:
	default:
		return true
	}
	if c.err != nil {
		return time.Since(c.finishedAt) < redialDelay
	}
	return c.client.CanTakeNewRequest()
}

func (e *Endpoint) setReachability(route Route, value reachability) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.reachability[target{route.To, route.URL}] = value
}

func (e *Endpoint) dialGateway(route Route, result *connection) error {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	own := e.certificates[route.From]
	if own == nil {
		return fmt.Errorf("this gateway has no credential of member=%d", route.From)
	}
	address, err := parseAddress(route.URL)
	if err := errors.Join(err, e.registry.waitUntilLoaded(ctx)); err != nil {
		return err
	}
	dialer := tls.Dialer{Config: &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{http2.NextProtoTLS}, ServerName: fmt.Sprint(serverNamePrefix, route.To),
		Certificates:       []tls.Certificate{own.Load().Certificate},
		InsecureSkipVerify: true, // VerifyConnection checks a credential instead of a certificate chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			result.certificate = state.PeerCertificates[0]
			return e.registry.checkMember(result.certificate, route.To)
		},
	}}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket = e.monitorCredential(socket, result.certificate, route.To)
	//nolint:staticcheck // See connection.client.
	transport := &http2.Transport{
		StrictMaxConcurrentStreams: true, DisableCompression: true, MaxHeaderListSize: maxHeaderBytes,
		ReadIdleTimeout: pingInterval, PingTimeout: pingTimeout, WriteByteTimeout: transferTimeout,
	}
	result.client, err = transport.NewClientConn(socket) //nolint:staticcheck // As above.
	if err == nil {                                      // In TLS 1.3, the server refuses a credential after the client's handshake has ended.
		err = result.client.Ping(ctx)
	}
	if err != nil {
		socket.Close()
		if ownError := e.CheckCredential(ctx, route.From); ownError != nil { // A TLS alert names no cause.
			return ownError
		}
		return fmt.Errorf("it has not accepted this gateway's credential or connection: %w", err)
	}
	return nil
}

func (e *Endpoint) closeConnections() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, shared := range e.connections {
		go func() {
			if <-shared.dialled; shared.err == nil {
				shared.client.Close()
			}
		}()
	}
}
