package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
)

const (
	serverNamePrefix = "member-"
	// maxHandshakeCount bounds the connections that have not shown a credential. A new one replaces the oldest.
	maxHandshakeCount = 512
	acceptRetryDelay  = 50 * time.Millisecond
)

// Caller is the authenticated Member of a request, and the LocalMember whose gateway it has dialled.
type Caller struct{ Member, LocalMember uint64 }

type callerKey struct{}

// WithCaller returns the context of a request by caller.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller panics unless ctx is that of a request that Serve has authenticated.
func GetCaller(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

// quota is one caller's share, which no other member can use up.
type quota struct {
	limiter               *rate.Limiter
	requests, connections *semaphore.Weighted
}

func (e *Endpoint) getQuota(caller Caller) *quota {
	existing, exists := e.quotas.Load(caller)
	if !exists {
		existing, _ = e.quotas.LoadOrStore(caller, &quota{
			rate.NewLimiter(rate.Limit(e.options.Rate), burstSeconds*e.options.Rate),
			semaphore.NewWeighted(maxOpenRequestCount), semaphore.NewWeighted(maxMemberConnectionCount),
		})
	}
	return existing.(*quota)
}

// selectLocalMember returns the member that a TLS server name asks for. A gateway of one member ignores the name,
// so that the caller learns whose gateway it has reached.
func (e *Endpoint) selectLocalMember(serverName string) uint64 {
	member, err := strconv.ParseUint(strings.TrimPrefix(serverName, serverNamePrefix), 10, 64)
	if err != nil || e.certificates[member] == nil {
		return e.options.Identities[0].Member
	}
	return member
}

// serveRequests returns when ctx has ended and every connection is closed.
func (e *Endpoint) serveRequests(ctx context.Context, handler http.Handler) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { e.options.Listener.Close() })
	// Each entry aborts a handshake, and does nothing once that has ended.
	var abortHandshakes [maxHandshakeCount]context.CancelFunc
	for index := 0; ; index = (index + 1) % maxHandshakeCount {
		socket, err := e.options.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed) && ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on --peer-listen: %w", err)
		case err != nil: // Such as a lack of file descriptors.
			e.logRefusal("accepting a gateway's connection failed", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if abort := abortHandshakes[index]; abort != nil {
			abort()
		}
		handshakeContext, abort := context.WithTimeout(ctx, handshakeTimeout)
		abortHandshakes[index] = abort
		connections.Go(func() {
			defer abort()
			defer socket.Close()
			if err := e.serveConnection(ctx, handshakeContext, socket, handler); err != nil && ctx.Err() == nil {
				e.logRefusal("a gateway's connection was refused", fmt.Errorf("address=%s: %w", socket.RemoteAddr(), err))
			}
		})
	}
}

func (e *Endpoint) serveConnection(ctx, handshakeContext context.Context, socket net.Conn, handler http.Handler) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if err := e.registry.waitUntilLoaded(handshakeContext); err != nil {
		return err
	}
	var caller Caller
	secured := tls.Server(socket, &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{http2.NextProtoTLS}, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			caller.LocalMember = e.selectLocalMember(hello.ServerName)
			return &e.certificates[caller.LocalMember].Load().Certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			caller.Member, err = e.registry.authenticateMember(state.PeerCertificates[0])
			return err
		},
	})
	if err := secured.HandshakeContext(handshakeContext); err != nil {
		return err
	}
	share, certificate := e.getQuota(caller), secured.ConnectionState().PeerCertificates[0] // A request with the scheme http has no TLS.
	if !share.connections.TryAcquire(1) {
		return fmt.Errorf("member=%d has %d connections, which is the limit", caller.Member, maxMemberConnectionCount)
	}
	defer share.connections.Release(1)
	defer e.monitorCredential(socket, certificate, caller.Member).Close()
	//nolint:staticcheck // Any client can crash the HTTP/2 server in net/http of Go 1.26.8 (GO-2026-6617).
	server := &http2.Server{
		MaxConcurrentStreams: 2 * maxOpenRequestCount, // More streams than requests let the excess get a 429.
		ReadIdleTimeout:      pingInterval, PingTimeout: pingTimeout, WriteByteTimeout: transferTimeout,
	}
	//nolint:staticcheck // As above.
	server.ServeConn(secured, &http2.ServeConnOpts{
		Context:    WithCaller(ctx, caller),
		BaseConfig: &http.Server{MaxHeaderBytes: maxHeaderBytes, ReadTimeout: transferTimeout, ErrorLog: log.New(errorLog{e}, "", 0)},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if failure := e.serveRequest(writer, request, certificate, share, handler); failure != nil {
				writer.Header().Set("Content-Type", "application/json")
				writer.WriteHeader(failure.HTTPStatus)
				_ = json.NewEncoder(writer).Encode(failure) // It fails only if the caller has disconnected.
			}
		}),
	})
	return nil
}

// serveRequest returns an error instead of calling handler.
func (e *Endpoint) serveRequest(writer http.ResponseWriter, request *http.Request,
	certificate *x509.Certificate, share *quota, handler http.Handler) *gatewayapi.Error {
	caller := GetCaller(request.Context())
	if !share.limiter.Allow() {
		return gatewayapi.NewError(gatewayapi.ErrRateLimited, "member=%d exceeds %d requests a second", caller.Member, e.options.Rate)
	}
	member, err := e.registry.authenticateMember(certificate)
	if errors.Is(err, errNoRegistry) {
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v", err)
	}
	if err != nil || member != caller.Member {
		writer.Header().Set("Connection", "close") // A new connection presents a renewed credential.
		return gatewayapi.NewError(gatewayapi.ErrForbidden, "the credential of member=%d is no longer valid: %v", caller.Member, err)
	}
	if !share.requests.TryAcquire(1) {
		return gatewayapi.NewError(gatewayapi.ErrRateLimited, "member=%d has %d open requests, which is the limit", member, maxOpenRequestCount)
	}
	defer share.requests.Release(1)
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, MaxBodyBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return gatewayapi.NewError(gatewayapi.ErrTooLarge, "the body exceeds the limit of %d bytes", MaxBodyBytes)
	}
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "read the body: %v", err)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	handler.ServeHTTP(writer, request)
	return nil
}

// errorLog receives the HTTP/2 server's lines, which have no bodies.
type errorLog struct{ endpoint *Endpoint }

func (l errorLog) Write(line []byte) (int, error) {
	l.endpoint.logRefusal("a gateway's connection failed", errors.New(strings.TrimSpace(string(line))))
	return len(line), nil
}
