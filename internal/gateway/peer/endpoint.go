// Package peer connects the gateways of different members (docs/bank/peers.md). Each side of a
// mutual TLS connection presents its member's credential, which is checked again for each request and each new state.
package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// MaxBodyBytes bounds a request and a response.
	MaxBodyBytes = 64 << 10
	// DefaultRate is the number of requests a second that one member may send.
	DefaultRate = 400

	// burstSeconds of requests may arrive at once. Within a minute, random arrivals deviate from DefaultRate by about 150 requests.
	burstSeconds = 2
	// maxOpenRequestCount bounds one member's buffered bodies to 16 MiB.
	maxOpenRequestCount = 256
	// maxMemberConnectionCount allows several gateways of a member, and connections that are closing.
	maxMemberConnectionCount = 32
	maxHeaderBytes           = 4 << 10

	reloadInterval   = time.Second
	handshakeTimeout = 5 * time.Second
	// transferTimeout bounds the transfer of one body.
	transferTimeout = 10 * time.Second
	// A connection without a frame for pingInterval is closed unless it answers a ping within pingTimeout.
	pingInterval = 2 * time.Second
	pingTimeout  = 3 * time.Second
)

// Options configures an Endpoint.
type Options struct {
	GenesisRoot types.Root
	// Identities has one entry for each member that the gateway serves.
	Identities []Identity
	// Listener accepts the connections of other gateways, without TLS. Serve closes it.
	Listener net.Listener
	// DirectoryPath has a CSV file of member,url from each bank.
	DirectoryPath string
	// Rate is the number of requests a second that one member may send.
	Rate int
	// FetchRegistry returns a proved finalized state. It is called once a second.
	FetchRegistry func(context.Context) (*types.StateCore, error)
	// FetchHeads, unless nil, returns the head states of several nodes while finality has stalled at position, and otherwise none.
	FetchHeads func(ctx context.Context, position types.Position) ([]*types.StateCore, error)
	Logger     *slog.Logger
}

// Endpoint serves other members' gateways and calls them. It is safe for concurrent use.
type Endpoint struct {
	options      Options
	registry     *registry
	directory    *directory
	certificates map[uint64]*atomic.Pointer[certificate] // By member. The map is immutable.
	logThrottle  rate.Sometimes

	quotas sync.Map // Caller to *quota. Only authenticated members have one.

	mutex       sync.Mutex // It guards the fields below, and is never held during I/O.
	connections map[Route]*connection
	// reachability has the result of the latest connection attempt, or the loss of that connection.
	reachability map[target]reachability
}

// NewEndpoint reads the credentials and the directory. It starts nothing.
func NewEndpoint(options Options) (*Endpoint, error) {
	e := &Endpoint{
		options: options, registry: newRegistry(options.GenesisRoot), directory: &directory{path: options.DirectoryPath},
		certificates: map[uint64]*atomic.Pointer[certificate]{}, logThrottle: rate.Sometimes{Interval: time.Second},
		connections: map[Route]*connection{}, reachability: map[target]reachability{},
	}
	for _, identity := range options.Identities {
		e.certificates[identity.Member] = new(atomic.Pointer[certificate])
	}
	if err := e.reloadCertificates(); err != nil {
		return nil, err
	}
	if err := e.reloadDirectory(); err != nil && !errors.Is(err, errInvalidFile) {
		return nil, err // An invalid file of another bank must not stop this one.
	}
	return e, nil
}

// Serve passes the requests of authenticated members to handler until ctx ends. It also reloads
// the registry, the directory and the credentials, so Send works only while it runs.
func (e *Endpoint) Serve(ctx context.Context, handler http.Handler) error {
	defer e.closeConnections()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.serveRequests(ctx, handler) })
	for name, reload := range map[string]func() error{
		"the member registry": func() error { return e.registry.refreshSnapshot(ctx, e.options) },
		"--peer-directory":    e.reloadDirectory,
		"--peer-credential":   e.reloadCertificates,
	} {
		group.Go(func() error {
			e.reloadPeriodically(ctx, name, reload)
			return nil
		})
	}
	return group.Wait()
}

func (e *Endpoint) reloadDirectory() error { return e.directory.reloadFiles(e.registry.listMembers()) }

// reloadPeriodically logs a failure when it differs from the previous one.
func (e *Endpoint) reloadPeriodically(ctx context.Context, name string, reload func() error) {
	for previous := ""; ctx.Err() == nil; _ = sdk.Sleep(ctx, reloadInterval) {
		err := reload()
		if err != nil && err.Error() != previous && ctx.Err() == nil {
			e.options.Logger.Warn("reload of "+name+" failed; its previous content stays in use", "error", err)
		}
		previous = fmt.Sprint(err)
	}
}

// logRefusal is throttled, because anyone can cause a refusal.
func (e *Endpoint) logRefusal(message string, err error) {
	e.logThrottle.Do(func() { e.options.Logger.Warn(message, "error", err) })
}
