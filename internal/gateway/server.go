package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/sdk"
)

func readKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateError := os.ReadFile(certificatePath)
	key, keyError := keys.ReadSecretFile(keyPath)
	if err := errors.Join(certificateError, keyError); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// Listen binds address, with TLS if a certificate is given. It refuses plain HTTP off loopback.
func Listen(address, certificatePath, keyPath string, limits Limits) (net.Listener, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("--listen=%q, expected HOST:PORT", address)
	}
	var tlsConfig *tls.Config
	if certificatePath != "" {
		certificate, err := readKeyPair(certificatePath, keyPath)
		if err != nil {
			return nil, fmt.Errorf("read --tls-cert and --tls-key: %w", err)
		}
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}}
	} else if !sdk.IsLoopback(host) {
		return nil, fmt.Errorf("--listen=%q is not a loopback address, expected TLS: pass --tls-cert and --tls-key", address)
	}
	var descriptors syscall.Rlimit
	err = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	// More connections than requests let the excess get a 429. The outbox needs descriptors too.
	listener = netutil.LimitListener(listener, int(min(uint64(limits.RequestCount)+1024, descriptors.Cur/4*3)))
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

// Serve answers requests until ctx ends or the outbox fails. Those that are waiting then get 503.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler: g, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    log.New(&connectionLog{logger: g.Logger, throttle: rate.Sometimes{Interval: time.Second}}, "", 0),
		Protocols:   new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	//nolint:staticcheck // Any client can crash the HTTP/2 server in net/http of Go 1.26.8 (GO-2026-6617).
	err := http2.ConfigureServer(server, &http2.Server{
		// http.HTTP2Config documents windows only below 4 MiB; this type allows them up to 2^31 - 1.
		MaxConcurrentStreams: maxStreamCount, MaxUploadBufferPerStream: streamWindowBytes, MaxUploadBufferPerConnection: connectionWindowBytes,
	})
	if err != nil {
		return err
	}
	group.Go(func() error { return g.monitorNodes(ctx) })
	group.Go(func() error { return g.followPolicy(ctx) })
	group.Go(func() error { return g.balances.Run(ctx) })
	group.Go(func() error { return g.servePeers(ctx) })
	group.Go(func() error { return server.Serve(listener) })
	<-ctx.Done()
	stopError := stopServer(server)
	err = group.Wait()
	if errors.Is(err, http.ErrServerClosed) {
		return stopError
	}
	return err
}

func stopServer(server *http.Server) error {
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	err := server.Shutdown(shutdownContext)
	if errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return err
}

// connectionLog throttles net/http's errors, since anyone can cause a failed TLS handshake.
type connectionLog struct {
	logger   *slog.Logger
	throttle rate.Sometimes
}

func (l *connectionLog) Write(line []byte) (int, error) {
	l.throttle.Do(func() { l.logger.Warn("a connection failed", "error", strings.TrimSpace(string(line))) })
	return len(line), nil
}
