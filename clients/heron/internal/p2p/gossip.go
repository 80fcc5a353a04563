package p2p

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"puddlewick.example/puddlewick/clients/heron/internal/digest"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	gossipQueueLength     = 1024
	maxGossipMessageBytes = 2 << 20
	// validationQueueLength holds the full quotas of 32 members.
	validationQueueLength = 32 * maxUnvalidatedMessages
	// maxDelayedMessages bounds the messages that wait for an import.
	maxDelayedMessages = 256
	// importDelay lets the node forward or announce a block before its import takes the CPU.
	importDelay = 3 * time.Millisecond
)

// gossipRouter runs gossipsub (GOSSIP-1 to GOSSIP-3).
type gossipRouter struct {
	*Network
	ctx         context.Context
	topicPrefix string
	topicIDs    []string
	topics      map[string]*pubsub.Topic

	delayed chan struct{}
	quota   *validationQuota
	// rpcBudgets limits the RPCs that each member's streams have begun to read (GOSSIP-6).
	rpcBudgets [types.MaxMembers]*semaphore.Weighted
	maxBackoff time.Duration
	// isJoined, by topic id, belongs to the event loop of gossipsub, which calls filterMessages, Join and Leave.
	isJoined          map[string]bool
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
			limited := newGossipStream(stream, s, h.router.rpcBudgets[s.getInfo().member])
			defer limited.releaseRPC()
			handler(limited)
		} else {
			_ = stream.Reset()
		}
	})
}

func formatMessageID(message *pubsubpb.Message) string {
	id := computeMessageID([]byte(message.GetTopic()), message.Data)
	return string(id[:])
}

func getGossipParameters(slotDuration time.Duration) pubsub.GossipSubParams {
	parameters := pubsub.DefaultGossipSubParams()
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dout, parameters.Dlazy = 6, 4, 8, 2, 6
	parameters.HeartbeatInterval = min(2*time.Second, slotDuration/3)
	parameters.PruneBackoff, parameters.UnsubscribeBackoff = max(slotDuration, time.Second), max(slotDuration, time.Second)
	parameters.Connectors, parameters.MaxIHaveLength = 1, maxAnnouncedIDs
	// A message is announced in one heartbeat instead of three, which still reaches D_lazy peers outside the mesh.
	parameters.HistoryGossip = 1
	return parameters
}

func newGossipRouter(ctx context.Context, n *Network) (*gossipRouter, error) {
	config, genesisRoot := n.Core.Config, n.Core.Chain.Rules.GenesisRoot
	g := &gossipRouter{
		Network: n, ctx: ctx, topicPrefix: fmt.Sprintf("/%s%x/", wire.Namespace, genesisRoot[:8]), delayed: make(chan struct{}, maxDelayedMessages),
		topics: map[string]*pubsub.Topic{}, subscriptions: map[string]pubsub.RelayCancelFunc{}, isJoined: map[string]bool{},
		quota: newValidationQuota(n.Core.Chain.GetClockSlot), maxBackoff: max(config.Slots(8), time.Minute),
	}
	for member := range g.rpcBudgets {
		g.rpcBudgets[member] = semaphore.NewWeighted(maxMemberRPCBytes)
	}
	for _, name := range gossip.ListTopics() {
		g.topicIDs = append(g.topicIDs, g.topicPrefix+name)
	}

	router, err := pubsub.NewGossipSub(ctx, gatedHost{n.host, g},
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v12}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(formatMessageID),
		pubsub.WithGossipSubParams(getGossipParameters(config.Slots(1))), pubsub.WithFloodPublish(false), pubsub.WithPeerExchange(false),
		pubsub.WithSeenMessagesTTL(config.Slots(8)), pubsub.WithMaxMessageSize(maxGossipMessageBytes),
		pubsub.WithPeerOutboundQueueSize(gossipQueueLength), pubsub.WithValidateWorkers(1),
		pubsub.WithValidateQueueSize(validationQueueLength), pubsub.WithValidateThrottle(validationQueueLength),
		pubsub.WithSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(g.topicIDs...)),
		pubsub.WithDefaultValidator(g.validateMessage, pubsub.WithValidatorConcurrency(validationQueueLength)),
		pubsub.WithPeerFilter(func(id peer.ID, _ string) bool {
			_, isGossipPeer := g.findGossipMember(id)
			return isGossipPeer
		}), pubsub.WithRawTracer(gossipTracer{g}),
		pubsub.WithAppSpecificRpcInspector(g.filterMessages))
	for index := 0; err == nil && index < len(g.topicIDs); index++ {
		g.topics[g.getName(g.topicIDs[index])], err = router.Join(g.topicIDs[index])
	}
	return g, err
}

func (g *gossipRouter) getName(topicID string) string {
	return strings.TrimPrefix(topicID, g.topicPrefix)
}

// updateSubscriptions joins or leaves all topics, since a syncing node cannot validate their messages (GOSSIP-3).
func (g *gossipRouter) updateSubscriptions() time.Duration {
	shouldSubscribe := g.Core.ShouldSubscribe(len(g.subscriptions) > 0)
	for _, name := range gossip.ListTopics() {
		if cancel := g.subscriptions[name]; cancel != nil && !shouldSubscribe {
			cancel()
			delete(g.subscriptions, name)
		}
		// A relay subscribes without a delivery queue: the validator acts on each message.
		if g.subscriptions[name] == nil && shouldSubscribe {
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

// Publish implements core.Environment.
func (n *Network) Publish(topic string, data []byte) {
	n.Metrics.CountGossip(topic, metrics.ResultAccept)
	if err := n.gossip.topics[topic].Publish(n.gossip.ctx, data, pubsub.WithValidatorData(true)); err != nil && n.gossip.ctx.Err() == nil {
		n.Logger.Warn("cannot publish a message", "topic", topic, "error", err)
	}
}

// filterMessages implements GOSSIP-5 and GOSSIP-6. It runs before the seen cache, so that another peer's copy still counts.
func (g *gossipRouter) filterMessages(id peer.ID, rpc *pubsub.RPC) error {
	key, _ := toNodeKey(id)
	if s := g.findSession(key); s != nil {
		wakeWriter(s.rpcHandled)
	}
	filterControl(rpc.Control, len(g.topicIDs), g.maxBackoff)
	member, isGossipPeer := g.findGossipMember(id)
	received := rpc.Publish
	rpc.Publish = nil
	if !isGossipPeer {
		return nil
	}
	for _, message := range received {
		if !g.isJoined[message.GetTopic()] {
			continue // Gossipsub would drop it without the trace that releases its bytes.
		}
		if hasOnlyDataAndTopic(message) && g.quota.reserveBytes(member, message) {
			rpc.Publish = append(rpc.Publish, message)
		} else {
			g.Metrics.CountGossip(g.getName(message.GetTopic()), metrics.ResultDropped)
		}
	}
	return nil
}

func (g *gossipRouter) validateMessage(_ context.Context, id peer.ID, received *pubsub.Message) pubsub.ValidationResult {
	if received.ValidatorData != nil { // Publish takes only validated messages.
		return pubsub.ValidationAccept
	}
	key, _ := toNodeKey(id)
	topic := g.getName(received.GetTopic())
	g.countReceived(topic, len(received.Data))
	defer g.quota.releaseBytes(received.Message)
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
		g.penalizePeer(key, minorPenalty, err)
		return pubsub.ValidationReject
	case err != nil:
		g.Metrics.CountGossip(topic, metrics.ResultIgnore)
		g.quota.countIgnored(received.Message)
		return pubsub.ValidationIgnore
	case topic == gossip.TopicBlock && g.Core.Chain.IsMissing(message.Block.Root) && !g.Core.Chain.Queue.Contains(message.Block.Root):
		g.scheduleImport(message.Block)
	}
	g.Metrics.CountGossip(topic, metrics.ResultAccept)
	return pubsub.ValidationAccept
}

// retryAfterImports repeats attempt after each import for up to a third of a slot, until its result is final.
func (g *gossipRouter) retryAfterImports(attempt func() (isFinal bool)) {
	if attempt() {
		return
	}
	select {
	case g.delayed <- struct{}{}:
		wake.WaitUntil(&g.Core.Signals.Chain, timing.ParentImport.Get(g.Core.Config), attempt)
		<-g.delayed
	default:
	}
}

// findGossipMember returns the member of a peer that is authenticated and not dismissed.
func (g *gossipRouter) findGossipMember(id peer.ID) (member uint64, isGossipPeer bool) {
	key, _ := toNodeKey(id)
	s := g.findSession(key)
	if s == nil {
		return 0, false
	}
	info := s.getInfo()
	return info.member, info.trust == trustAuthenticated && !info.isDismissed
}

// hasOnlyDataAndTopic is false for a message with fields that its id does not cover, which gossipsub would relay.
func hasOnlyDataAndTopic(message *pubsubpb.Message) bool {
	return proto.Size(message) == proto.Size(&pubsubpb.Message{Data: message.Data, Topic: message.Topic})
}

// scheduleImport imports an accepted or assembled block after importDelay.
func (n *Network) scheduleImport(block *types.Block) {
	if n.Core.Chain.Queue.IsFull() {
		return
	}
	removeFromQueue := n.Core.Chain.Queue.Add(block)
	time.AfterFunc(importDelay, func() {
		defer removeFromQueue()
		n.Core.ImportAccepted(block)
	})
}

// computeMessageID implements GOSSIP-1. The zero byte delimits topic, which can be a prefix of another topic.
func computeMessageID(topic, data []byte) [20]byte {
	sum := digest.SumParts(topic, []byte{0}, data)
	return [20]byte(sum[:])
}
