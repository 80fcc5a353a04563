package p2p

import (
	"context"
	"errors"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	identifypb "github.com/libp2p/go-libp2p/p2p/protocol/identify/pb"
	"github.com/multiformats/go-multistream"
	"google.golang.org/protobuf/encoding/protodelim"
)

const identifyProtocol = "/ipfs/id/1.0.0"

// minimalHost runs none of libp2p's services, and never dials (NET-TRANSPORT-3). The library's
// usual host asks every stranger for its addresses, and keeps them.
type minimalHost struct {
	*blankhost.BlankHost
	client     string
	identified event.Emitter
}

func newMinimalHost(connections network.Network, bus event.Bus, client string) (*minimalHost, error) {
	h := &minimalHost{BlankHost: blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus)), client: client}
	if h.BlankHost == nil {
		return nil, errors.New("libp2p cannot create a host")
	}
	connections.SetStreamHandler(h.handleStream)
	h.SetStreamHandler(identifyProtocol, h.answerIdentify)
	var err error
	h.identified, err = bus.Emitter(new(event.EvtPeerIdentificationCompleted))
	return h, err
}

// handleStream is the blank host's handler with a timeout for the negotiation.
func (h *minimalHost) handleStream(stream network.Stream) {
	_ = stream.SetDeadline(time.Now().Add(handshakeTimeout)) // Negotiate reports a closed stream.
	id, handle, err := h.Mux().Negotiate(stream)
	if err != nil || stream.SetDeadline(time.Time{}) != nil || handle(id, stream) != nil {
		_ = stream.Reset()
	}
}

// answerIdentify reads nothing. A peer's library may open no stream before it has the answer.
func (h *minimalHost) answerIdentify(stream network.Stream) {
	answer := &identifypb.Identify{AgentVersion: &h.client, Protocols: protocol.ConvertToStrings(h.Mux().Protocols())}
	_ = writeOrReset(stream, func() error {
		_, err := protodelim.MarshalTo(stream, answer)
		return errors.Join(err, stream.Close())
	})
}

// startGossip makes gossipsub open its stream to a peer, unless it has one.
func (h *minimalHost) startGossip(id peer.ID) {
	// Emit fails only after Close.
	_ = h.identified.Emit(event.EvtPeerIdentificationCompleted{Peer: id, Protocols: []protocol.ID{pubsub.GossipSubID_v12}})
}

// Connect refuses the dials of gossipsub.
func (*minimalHost) Connect(context.Context, peer.AddrInfo) error {
	return errors.New("NET-TRANSPORT-3: only boot nodes and the address book's entries are dialled")
}

// NewStream opens a stream of the first protocol on an existing connection. Every node has the same
// protocols, so the negotiation travels with the first write instead of costing a round trip.
func (h *minimalHost) NewStream(ctx context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	stream, err := h.Network().NewStream(network.WithNoDial(ctx, "discovery dials"), id)
	if err != nil {
		return nil, err
	}
	if err := stream.SetProtocol(protocols[0]); err != nil {
		return nil, errors.Join(err, stream.Reset())
	}
	return &lazyStream{stream, multistream.NewMSSelect(stream, protocols[0])}, nil
}

// lazyStream negotiates its protocol in its first read or write.
type lazyStream struct {
	network.Stream
	negotiated multistream.LazyConn
}

func (s *lazyStream) Read(output []byte) (int, error) { return s.negotiated.Read(output) }
func (s *lazyStream) Write(data []byte) (int, error)  { return s.negotiated.Write(data) }
