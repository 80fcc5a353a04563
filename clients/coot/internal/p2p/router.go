package p2p

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
)

const (
	queueLength = 1024
	// validationBlocks of the largest size may be in validation at once.
	validationBlocks = 16
	// maxSmallMessageBytes is above any vote, aggregate, route or evidence. Such messages are limited by their number.
	maxSmallMessageBytes = 16 << 10
	// maxPeerTopics is above the number of topics of a network.
	maxPeerTopics = 128
)

// router is gossipsub with the settings of GOSSIP-1 and GOSSIP-2.
type router struct {
	network *Network
	pubsub  *pubsub.PubSub
	prefix  string
	// topics has every topic of the network, by name. It never changes.
	topics map[string]*pubsub.Topic
	// validatingBytes counts the large messages in validation.
	validatingBytes atomic.Int64

	mutex  sync.Mutex
	relays map[string]pubsub.RelayCancelFunc
}

// computeMessageID implements GOSSIP-1.
func computeMessageID(message *pb.Message) string {
	digest := sha256.New()
	digest.Write(append([]byte(message.GetTopic()), 0))
	digest.Write(message.GetData())
	return string(digest.Sum(nil)[:20])
}

func newRouter(n *Network) (r *router, err error) {
	r = &router{
		network: n, prefix: fmt.Sprintf("/puddlewick/1/%x/", n.Identity.Chain.Network.GenesisRoot[:8]),
		topics: map[string]*pubsub.Topic{}, relays: map[string]pubsub.RelayCancelFunc{},
	}
	names := gossip.ListGlobalTopics()
	for subnet := range n.config.VoteSubnetCount {
		names = append(names, gossip.GetVoteTopic(subnet))
	}
	var fullNames []string
	for _, name := range names {
		fullNames = append(fullNames, r.prefix+name)
	}
	parameters, slot := pubsub.DefaultGossipSubParams(), n.config.GetDuration(1)
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dout, parameters.Dlazy = 6, 4, 8, 2, 6
	parameters.HeartbeatInterval = min(700*time.Millisecond, slot/4)
	parameters.PruneBackoff, parameters.UnsubscribeBackoff = max(slot, time.Second), max(slot, time.Second)
	parameters.GraftFloodThreshold = parameters.PruneBackoff / 2
	r.pubsub, err = pubsub.NewGossipSub(n.ctx, coalescingHost{n.host, n.config.GetDuration(flushDelaySlots)},
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v12}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithGossipSubParams(parameters), pubsub.WithFloodPublish(false), pubsub.WithPeerExchange(false),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(computeMessageID),
		pubsub.WithSeenMessagesTTL(8*slot), pubsub.WithMaxMessageSize(n.config.GetMaxBlockBytes()+1024),
		pubsub.WithPeerOutboundQueueSize(queueLength), pubsub.WithValidateQueueSize(queueLength), pubsub.WithValidateWorkers(1),
		pubsub.WithSubscriptionFilter(pubsub.WrapLimitSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(fullNames...), maxPeerTopics)),
		pubsub.WithPeerScore(
			&pubsub.PeerScoreParams{AppSpecificScore: r.computeScore, AppSpecificWeight: 1, DecayInterval: 8 * max(slot, time.Second), DecayToZero: 0.01},
			&pubsub.PeerScoreThresholds{GossipThreshold: -1, PublishThreshold: -1, GraylistThreshold: -1},
		),
		pubsub.WithAppSpecificRpcInspector(r.inspectRPC), pubsub.WithRawTracer(tracer{r}),
	)
	if err != nil {
		return nil, fmt.Errorf("create gossipsub: %w", err)
	}
	for _, name := range names {
		if r.topics[name], err = r.pubsub.Join(r.prefix + name); err != nil {
			return nil, err
		}
		if err = r.pubsub.RegisterTopicValidator(r.prefix+name, r.validate, pubsub.WithValidatorConcurrency(queueLength)); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *router) getName(message *pb.Message) string {
	return strings.TrimPrefix(message.GetTopic(), r.prefix)
}

// computeScore implements NET-SESSION-3. Gossipsub notes a graylisted peer's subscriptions, drops the rest and sends it nothing.
func (r *router) computeScore(id peer.ID) float64 {
	if r.network.isAuthenticated(id) {
		return 0
	}
	return -2
}

// inspectRPC counts every copy of a block or manifest. It also drops an unauthenticated peer's messages, because
// gossipsub has no score for a peer that has refused this node's stream.
func (r *router) inspectRPC(id peer.ID, rpc *pubsub.RPC) error {
	if !r.network.isAuthenticated(id) {
		rpc.Publish, rpc.Control = nil, nil
	}
	for _, message := range rpc.Publish {
		if name := r.getName(message); name == gossip.TopicBlock || name == gossip.TopicManifest {
			r.network.Node.CountReceivedBlockBytes(len(message.Data))
		}
	}
	markUnwanted(rpc)
	return nil
}

// markUnwanted treats each small message as an IDONTWANT from its sender. Gossipsub would otherwise forward a message
// to the peers whose duplicates arrived while it waited for its signature batch.
func markUnwanted(rpc *pubsub.RPC) {
	unwanted := new(pb.ControlIDontWant)
	for _, message := range rpc.Publish {
		if len(message.Data) <= maxSmallMessageBytes {
			unwanted.MessageIDs = append(unwanted.MessageIDs, computeMessageID(message))
		}
	}
	if len(unwanted.MessageIDs) == 0 {
		return
	}
	if rpc.Control == nil {
		rpc.Control = new(pb.ControlMessage)
	}
	rpc.Control.Idontwant = append(rpc.Control.Idontwant, unwanted)
}

func (r *router) getValidationLimit() int {
	return validationBlocks * r.network.config.GetMaxBlockBytes()
}

func (r *router) validate(_ context.Context, id peer.ID, message *pubsub.Message) pubsub.ValidationResult {
	if id == r.network.host.ID() {
		return pubsub.ValidationAccept // The publisher has validated it.
	}
	name := r.getName(message.Message)
	if size := int64(len(message.Data)); size > maxSmallMessageBytes {
		defer r.validatingBytes.Add(-size)
		if r.validatingBytes.Add(size) > int64(r.getValidationLimit()) {
			r.network.Node.CountGossip(name, "dropped")
			return pubsub.ValidationIgnore
		}
	}
	key, _ := toNodeKey(id)
	switch result := r.network.Node.ValidateGossip(key, name, message.Data); result.Verdict {
	case gossip.Accept:
		return pubsub.ValidationAccept
	case gossip.Ignore:
		return pubsub.ValidationIgnore
	default:
		r.network.penalize(key, minorPenalty, result.Cause)
		return pubsub.ValidationReject
	}
}

// subscribe relays exactly the topics of subnets. A relay is a subscription without a queue: validation has all the effects.
func (r *router) subscribe(subnets map[uint64]bool) (err error) {
	names := gossip.ListTopics(subnets)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, cancel := range r.relays {
		if !slices.Contains(names, name) {
			cancel()
			delete(r.relays, name)
		}
	}
	for _, name := range names {
		if r.relays[name] != nil {
			continue
		}
		cancel, relayErr := r.topics[name].Relay()
		if err = errors.Join(err, relayErr); relayErr == nil {
			r.relays[name] = cancel
		}
	}
	return err
}

func (r *router) getUsage() limits.Usage {
	return limits.Usage{Name: "gossip_validation", Bytes: int(r.validatingBytes.Load()), LimitBytes: r.getValidationLimit()}
}

// CountSubscriptions returns the number of topics that the node subscribes to.
func (n *Network) CountSubscriptions() int {
	n.router.mutex.Lock()
	defer n.router.mutex.Unlock()
	return len(n.router.relays)
}

// Publish publishes a message that the caller has validated.
func (n *Network) Publish(topic string, data []byte) error {
	return n.router.topics[topic].Publish(n.ctx, data)
}

// tracer counts duplicates and drops.
type tracer struct{ *router }

func (t tracer) DuplicateMessage(message *pubsub.Message) {
	t.network.Node.CountGossip(t.getName(message.Message), "duplicate")
}

func (t tracer) RejectMessage(message *pubsub.Message, reason string) {
	if reason == pubsub.RejectValidationQueueFull || reason == pubsub.RejectValidationThrottled {
		t.network.Node.CountGossip(t.getName(message.Message), "dropped")
	}
}

func (t tracer) DropRPC(rpc *pubsub.RPC, _ peer.ID) {
	for _, message := range rpc.Publish {
		t.network.Node.CountGossip(t.getName(message), "dropped")
	}
}

func (tracer) OnNewOutboundStream(peer.ID, protocol.ID)             {}
func (tracer) OnClosedOutboundStream(peer.ID)                       {}
func (tracer) Join(string)                                          {}
func (tracer) Leave(string)                                         {}
func (tracer) Graft(peer.ID, string)                                {}
func (tracer) Prune(peer.ID, string)                                {}
func (tracer) ValidateMessage(*pubsub.Message)                      {}
func (tracer) DeliverMessage(*pubsub.Message)                       {}
func (tracer) ThrottlePeer(peer.ID)                                 {}
func (tracer) RecvRPC(*pubsub.RPC)                                  {}
func (tracer) SendRPC(*pubsub.RPC, peer.ID)                         {}
func (tracer) SendRPCCompleted(*pubsub.RPC, peer.ID, time.Duration) {}
func (tracer) UndeliverableMessage(*pubsub.Message)                 {}
