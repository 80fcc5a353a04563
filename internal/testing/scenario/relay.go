package scenario

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	// RelayHost is the loopback address that the nodes advertise in a scenario with sites, delay or refuse_inbound.
	RelayHost = "127.0.0.2"
	// One direction of a connection has at most maxRelayedChunks chunks in flight, like a TCP window.
	relayChunkBytes  = 16 << 10
	maxRelayedChunks = 512
)

// Port selects the node ports whose traffic a delay fault applies to.
type Port string

// The values of Port.
const (
	PortPeer   Port = "peer"
	PortDirect Port = "direct"
	PortBoth   Port = "both"
)

// relaySettings is what the runner sends to a relay, at its start and after each change.
type relaySettings struct {
	// PeerAddress and DirectAddress are the node's own. The relay listens on their ports, and they never change.
	PeerAddress, DirectAddress string
	PeerDelayMs, DirectDelayMs int64
	// IsRefusing makes the relay close new connections.
	IsRefusing bool
	// Half of SiteRoundTripMs is added in each direction, unless the dialling process has one of the pid files SitePIDPaths.
	SiteRoundTripMs int64
	SitePIDPaths    []string
}

// ServeRelay forwards other nodes' connections to one node, with a delay in each direction, until input ends.
// It reads JSON settings from input, and writes a line to output when they apply. Signers and banks
// dial the node's own addresses, and so are not delayed.
func ServeRelay(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, stop := context.WithCancelCause(ctx)
	r := &relay{stop: stop}
	go func() { stop(r.applySettings(ctx, json.NewDecoder(input), output)) }()
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

type relay struct {
	peerDelayMs, directDelayMs atomic.Int64
	isRefusing                 atomic.Bool
	site                       atomic.Pointer[site]
	// stop ends the relay with an error. To continue would inject a fault that the scenario lacks.
	stop context.CancelCauseFunc
}

func (r *relay) applySettings(ctx context.Context, input *json.Decoder, output io.Writer) error {
	for isListening := false; ; isListening = true {
		var settings relaySettings
		if err := input.Decode(&settings); err != nil {
			return err
		}
		r.peerDelayMs.Store(settings.PeerDelayMs)
		r.directDelayMs.Store(settings.DirectDelayMs)
		r.isRefusing.Store(settings.IsRefusing)
		if settings.SiteRoundTripMs > 0 {
			r.site.Store(&site{time.Duration(settings.SiteRoundTripMs) * time.Millisecond / 2, settings.SitePIDPaths})
		}
		if !isListening {
			if err := errors.Join(r.startListener(ctx, settings.PeerAddress, &r.peerDelayMs),
				r.startListener(ctx, settings.DirectAddress, &r.directDelayMs)); err != nil {
				return err
			}
		}
		if _, err := fmt.Fprintln(output); err != nil {
			return err
		}
	}
}

func (r *relay) startListener(ctx context.Context, targetAddress string, delayMs *atomic.Int64) error {
	_, port, err := net.SplitHostPort(targetAddress)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(RelayHost, port))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go r.acceptConnections(ctx, listener, targetAddress, delayMs)
	return nil
}

func (r *relay) acceptConnections(ctx context.Context, listener net.Listener, targetAddress string, delayMs *atomic.Int64) {
	for {
		client, err := listener.Accept()
		if err != nil {
			r.stop(err)
			return
		}
		if r.isRefusing.Load() {
			client.Close()
			continue
		}
		go r.relayConnection(ctx, client, targetAddress, delayMs)
	}
}

func (r *relay) relayConnection(ctx context.Context, client net.Conn, targetAddress string, delayMs *atomic.Int64) {
	defer client.Close()
	// The dialling side sends first. By then it polls its socket, which getDelay relies on.
	clientReader := bufio.NewReader(client)
	if _, err := clientReader.Peek(1); err != nil {
		return
	}
	siteDelay, err := r.site.Load().getDelay(client)
	if err != nil {
		r.stop(err)
		return
	}
	getDelay := func() time.Duration { return siteDelay + time.Duration(delayMs.Load())*time.Millisecond }
	server, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		r.stop(err)
		return
	} else if err != nil {
		return // The node is down.
	}
	defer server.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for destination, source := range map[io.Writer]io.Reader{client: server, server: clientReader} {
		go func() {
			defer cancel()
			copyDelayed(ctx, destination, source, getDelay)
		}()
	}
	<-ctx.Done()
}

type relayedChunk struct {
	content []byte
	dueTime time.Time
}

// copyDelayed returns when it has delivered all that source sent, or when destination or ctx has ended.
func copyDelayed(ctx context.Context, destination io.Writer, source io.Reader, getDelay func() time.Duration) {
	chunks := make(chan relayedChunk, maxRelayedChunks)
	go readChunks(ctx, source, getDelay, chunks)
	for chunk := range chunks {
		if err := sdk.Sleep(ctx, time.Until(chunk.dueTime)); err != nil {
			return
		}
		if _, err := destination.Write(chunk.content); err != nil {
			return
		}
	}
}

func readChunks(ctx context.Context, source io.Reader, getDelay func() time.Duration, chunks chan<- relayedChunk) {
	defer close(chunks)
	buffer := make([]byte, relayChunkBytes)
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		select {
		case chunks <- relayedChunk{append([]byte{}, buffer[:byteCount]...), time.Now().Add(getDelay())}:
		case <-ctx.Done():
			return
		}
	}
}
