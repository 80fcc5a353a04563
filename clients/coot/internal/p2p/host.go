package p2p

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	identifypb "github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multistream"
	"google.golang.org/protobuf/encoding/protodelim"
)

const (
	identifyProtocol   protocol.ID = "/ipfs/id/1.0.0"
	negotiationTimeout             = 10 * time.Second
)

// minimalHost has none of the services that libp2p.New starts on every connection (NET-TRANSPORT-3).
type minimalHost struct{ *blankhost.BlankHost }

func newMinimalHost(n *Network) (*minimalHost, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(n.Identity.PrivateKey)
	if err != nil {
		return nil, err
	}
	security, securityErr := newRawSocketTLS(libp2ptls.ID, key)
	resources, resourcesErr := newResourceManager(n.getMaxPeerCount())
	store, storeErr := pstoremem.NewPeerstore()
	if err := errors.Join(securityErr, resourcesErr, storeErr); err != nil {
		return nil, err
	}
	muxer := *yamux.DefaultTransport
	muxer.InitialStreamWindowSize, muxer.MaxStreamWindowSize, muxer.MaxIncomingStreams = initialWindowBytes, streamWindowBytes, maxStreamsPerConnection
	muxer.MeasureRTTInterval = 10 * time.Minute // It only tunes the growth of windows, and each ping wakes both sides.
	connectionUpgrader, err := upgrader.New([]sec.SecureTransport{security},
		[]upgrader.StreamMuxer{{ID: yamux.ID, Muxer: guardedMuxer{&muxer, n}}}, nil, resources, gater{n})
	if err != nil {
		return nil, err
	}
	transport, transportErr := tcp.NewTCPTransport(connectionUpgrader, resources, nil, tcp.DisableReuseport())
	bus := eventbus.NewBus()
	// With the black hole detector, a member's false IPv6 addresses would block the dials of all others.
	connections, swarmErr := swarm.NewSwarm(security.localID, store, bus,
		swarm.WithResourceManager(resources), swarm.WithConnectionGater(gater{n}), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err := errors.Join(transportErr, swarmErr); err != nil {
		return nil, err
	}
	if err := errors.Join(store.AddPrivKey(security.localID, key), connections.AddTransport(transport)); err != nil {
		return nil, err
	}
	created := &minimalHost{blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus))}
	if created.BlankHost == nil {
		return nil, errors.New("the blank host cannot sign its peer record")
	}
	connections.SetStreamHandler(created.negotiateStream)
	created.SetStreamHandler(identifyProtocol, created.answerIdentify)
	return created, nil
}

// negotiateStream adds a timeout to the blank host's negotiation.
func (h *minimalHost) negotiateStream(stream network.Stream) {
	_ = stream.SetDeadline(time.Now().Add(negotiationTimeout))
	name, handle, err := h.Mux().Negotiate(stream)
	if err != nil {
		_ = stream.Reset()
		return
	}
	_ = stream.SetDeadline(time.Time{})
	_ = handle(name, stream) // The blank host's handlers return no error.
}

// answerIdentify reads nothing. A peer's library may wait for the answer before it opens any stream.
func (h *minimalHost) answerIdentify(stream network.Stream) {
	defer stream.Close()
	_ = stream.SetDeadline(time.Now().Add(negotiationTimeout))
	_, _ = protodelim.MarshalTo(stream, &identifypb.Identify{Protocols: protocol.ConvertToStrings(h.Mux().Protocols())})
}

// NewStream opens a stream for the first of names on an existing connection, without a round trip.
func (h *minimalHost) NewStream(ctx context.Context, id peer.ID, names ...protocol.ID) (network.Stream, error) {
	stream, err := h.Network().NewStream(network.WithNoDial(ctx, "NET-TRANSPORT-3"), id)
	if err != nil {
		return nil, err
	}
	if err := stream.SetProtocol(names[0]); err != nil {
		return nil, errors.Join(err, stream.Reset())
	}
	return lazyStream{stream, multistream.NewMSSelect(stream, names[0])}, nil
}

// lazyStream proposes its protocol with the first read or write.
type lazyStream struct {
	network.Stream
	negotiated io.ReadWriter
}

func (s lazyStream) Read(buffer []byte) (int, error) { return s.negotiated.Read(buffer) }

func (s lazyStream) Write(data []byte) (int, error) { return s.negotiated.Write(data) }
