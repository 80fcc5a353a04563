package p2p

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
)

const (
	gossipQueueLength = 1024
	// batchWindowsPerSlot makes the window of the batcher a fifth of an aggregation step.
	batchWindowsPerSlot = 120
	// maxDelayedMessages bounds the messages that wait for an import.
	maxDelayedMessages = 256
	// smallMessageBytes is the size up to which a message never counts as too much for validation.
	smallMessageBytes = 16 << 10
	// importDelay lets the node forward or announce a block before its import takes the CPU.
	importDelay = 3 * flushDelay
)

// gossipRouter runs gossipsub (GOSSIP-1 to GOSSIP-3).
type gossipRouter struct {
	*Network
	ctx         context.Context
	topicPrefix string
	topicIDs    []string
	recent      *recentMessages
	topics      map[string]*pubsub.Topic
	batcher     batcher
	delayed     chan struct{}
	// validatingBytes counts the messages in validation and the blocks that wait for their import.
	validatingBytes   atomic.Int64
	subscriptionCount atomic.Int64
	// subscriptions belongs to the goroutine that calls updateSubscriptions.
	subscriptions map[string]pubsub.RelayCancelFunc
}

// gatedHost lets gossipsub read a peer's stream only once the peer is authenticated. Its
// subscriptions wait in the stream, and nothing else of it is ever seen (NET-SESSION-3).
type gatedHost struct {
	host.Host
	router *gossipRouter
}

func (h gatedHost) SetStreamHandler(id protocol.ID, handler network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(stream network.Stream) {
		if s := h.router.getSession(stream.Conn()); h.router.waitForAuthentication(s) {
			handler(newDeduplicatingStream(stream, h.router.recent, s.receivedMessages, h.router.countDuplicate))
		} else {
			_ = stream.Reset()
		}
	})
}

func (h gatedHost) NewStream(ctx context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	stream, err := h.Host.NewStream(ctx, id, protocols...)
	if err != nil {
		return nil, err
	}
	key, _ := toNodeKey(id)
	if s := h.router.findSession(key); s != nil {
		stream = &coalescingStream{Stream: stream, received: s.receivedMessages}
	}
	return stream, nil
}

func formatMessageID(message *pubsubpb.Message) string {
	id := computeMessageID([]byte(message.GetTopic()), message.Data)
	return string(id[:])
}

func getGossipParameters(slotDuration time.Duration) pubsub.GossipSubParams {
	parameters := pubsub.DefaultGossipSubParams()
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dout, parameters.Dlazy = 6, 4, 8, 2, 6
	parameters.HeartbeatInterval = min(700*time.Millisecond, slotDuration/4)
	parameters.PruneBackoff, parameters.UnsubscribeBackoff = max(slotDuration, time.Second), max(slotDuration, time.Second)
	parameters.Connectors = 1
	// A message is announced in one heartbeat instead of three, which still reaches D_lazy peers outside the mesh.
	parameters.HistoryGossip = 1
	return parameters
}

func newGossipRouter(ctx context.Context, n *Network) (*gossipRouter, error) {
	config, genesisRoot := n.Core.Config, n.Core.Chain.Rules.GenesisRoot
	g := &gossipRouter{
		Network: n, ctx: ctx, topicPrefix: fmt.Sprintf("/puddlewick/1/%x/", genesisRoot[:8]), delayed: make(chan struct{}, maxDelayedMessages),
		topics: map[string]*pubsub.Topic{}, subscriptions: map[string]pubsub.RelayCancelFunc{},
		recent:  &recentMessages{lifetime: config.Slots(1)},
		batcher: batcher{verifier: n.Core.Chain.Rules.BLS, window: config.Slots(1) / batchWindowsPerSlot},
	}
	for _, name := range gossip.ListGlobalTopics() {
		g.topicIDs = append(g.topicIDs, g.topicPrefix+name)
	}
	for subnet := range config.VoteSubnetCount {
		g.topicIDs = append(g.topicIDs, g.topicPrefix+gossip.GetVoteTopic(subnet))
	}
	router, err := pubsub.NewGossipSub(ctx, gatedHost{n.host, g},
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v12}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(formatMessageID),
		pubsub.WithGossipSubParams(getGossipParameters(config.Slots(1))), pubsub.WithFloodPublish(false), pubsub.WithPeerExchange(false),
		pubsub.WithSeenMessagesTTL(config.Slots(8)), pubsub.WithMaxMessageSize(config.MaxBlockBytes()+1024),
		pubsub.WithPeerOutboundQueueSize(gossipQueueLength), pubsub.WithValidateQueueSize(gossipQueueLength), pubsub.WithValidateWorkers(1),
		pubsub.WithSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(g.topicIDs...)), pubsub.WithDefaultValidator(g.validate, pubsub.WithValidatorConcurrency(8*gossipQueueLength)),
		pubsub.WithPeerFilter(func(id peer.ID, _ string) bool { return g.isGossipPeer(id) }), pubsub.WithRawTracer(metricsTracer{g}),
		pubsub.WithAppSpecificRpcInspector(g.filterMessages))
	for index := 0; err == nil && index < len(g.topicIDs); index++ {
		g.topics[g.getName(g.topicIDs[index])], err = router.Join(g.topicIDs[index])
	}
	return g, err
}

func (g *gossipRouter) getName(topicID string) string {
	return strings.TrimPrefix(topicID, g.topicPrefix)
}

func (g *gossipRouter) isGossipPeer(id peer.ID) bool {
	key, _ := toNodeKey(id)
	s := g.findSession(key)
	if s == nil {
		return false
	}
	info := s.getInfo()
	return info.trust == trustAuthenticated && !info.isSurplus
}

// updateSubscriptions implements GOSSIP-3.
func (g *gossipRouter) updateSubscriptions() time.Duration {
	names := g.Core.ListTopics(g.Identity.GetMember(), slices.Collect(maps.Keys(g.subscriptions)))
	maps.DeleteFunc(g.subscriptions, func(name string, cancel pubsub.RelayCancelFunc) bool {
		if !slices.Contains(names, name) {
			cancel()
		}
		return !slices.Contains(names, name)
	})
	for _, name := range names {
		// A relay subscribes without a delivery queue: the validator acts on each message.
		if g.subscriptions[name] == nil {
			if cancel, err := g.topics[name].Relay(); err == nil {
				g.subscriptions[name] = cancel
			}
		}
	}
	g.subscriptionCount.Store(int64(len(g.subscriptions)))
	return 0
}

// GetSubscriptionCount returns the number of subscribed topics.
func (n *Network) GetSubscriptionCount() int { return int(n.gossip.subscriptionCount.Load()) }

// VerifyVotes implements core.Environment.
func (n *Network) VerifyVotes(checks []bls.Check) []bool { return n.gossip.batcher.verify(checks) }

// Publish implements core.Environment.
func (n *Network) Publish(topic string, data []byte) {
	n.Metrics.CountGossip(topic, metrics.ResultAccept)
	if err := n.gossip.topics[topic].Publish(n.gossip.ctx, data, pubsub.WithValidatorData(true)); err != nil && n.gossip.ctx.Err() == nil {
		n.Logger.Warn("cannot publish a message", "topic", topic, "error", err)
	}
}

func (g *gossipRouter) getValidationLimitBytes() int {
	return max(32<<20, 8*g.Core.Config.MaxBlockBytes())
}

// filterMessages drops messages before the seen cache, so that another peer's copy still counts:
// all those of a peer that is not authenticated, and the large ones of a peer that already has
// messages in validation while validation is full.
func (g *gossipRouter) filterMessages(id peer.ID, rpc *pubsub.RPC) error {
	key, _ := toNodeKey(id)
	if s := g.findSession(key); s == nil || !g.isGossipPeer(id) {
		rpc.Publish = nil
	} else if g.validatingBytes.Load() > int64(g.getValidationLimitBytes()) && s.validatingBytes.Load() > smallMessageBytes {
		rpc.Publish = slices.DeleteFunc(rpc.Publish, func(message *pubsubpb.Message) bool {
			isLarge, topic := len(message.Data) > smallMessageBytes, g.getName(message.GetTopic())
			if isLarge && g.topics[topic] != nil {
				g.Metrics.CountGossip(topic, metrics.ResultDropped)
			}
			return isLarge
		})
	}
	return nil
}

func (g *gossipRouter) validate(_ context.Context, id peer.ID, received *pubsub.Message) pubsub.ValidationResult {
	g.recent.add(messageID([]byte(received.ID)))
	if received.ValidatorData != nil { // Publish takes only validated messages.
		return pubsub.ValidationAccept
	}
	key, _ := toNodeKey(id)
	topic, size := g.getName(received.GetTopic()), int64(len(received.Data))
	g.countReceived(topic, len(received.Data))
	if s := g.findSession(key); s != nil {
		s.validatingBytes.Add(size)
		defer s.validatingBytes.Add(-size)
	}
	g.validatingBytes.Add(size)
	defer g.validatingBytes.Add(-size)
	var message gossip.Message
	var err error
	g.retryAfterImports(func() (isFinal bool) {
		message, err = g.Core.ValidateGossip(key, topic, received.Data)
		code := rule.GetCode(err)
		return code != rule.CodeUnknownSets && (code != rule.CodeUnknownParent || !g.Core.IsParentImportPending(message.Block))
	})
	switch {
	case errors.Is(err, rule.ErrReject):
		g.Metrics.CountGossip(topic, metrics.ResultReject)
		g.penalize(key, minorPenalty, err)
		return pubsub.ValidationReject
	case err != nil:
		g.Metrics.CountGossip(topic, metrics.ResultIgnore)
		if message.Block != nil {
			g.Signals.Status.Notify()
		}
		return pubsub.ValidationIgnore
	case topic == gossip.TopicBlock:
		g.scheduleImport(message.Block)
	}
	g.Metrics.CountGossip(topic, metrics.ResultAccept)
	return pubsub.ValidationAccept
}

// scheduleImport imports an accepted or assembled block after importDelay.
func (g *gossipRouter) scheduleImport(block *types.Block) {
	size := int64(len(block.GetEncoding()))
	g.validatingBytes.Add(size)
	time.AfterFunc(importDelay, func() {
		g.Core.ImportAccepted(block)
		g.validatingBytes.Add(-size)
	})
}

// retryAfterImports repeats attempt after each import for up to a third of a slot, until its result is final.
func (g *gossipRouter) retryAfterImports(attempt func() (isFinal bool)) {
	if attempt() {
		return
	}
	select {
	case g.delayed <- struct{}{}:
		wake.WaitUntil(&g.Signals.Chain, g.Core.Config.Slots(1)/3, attempt)
		<-g.delayed
	default:
	}
}
