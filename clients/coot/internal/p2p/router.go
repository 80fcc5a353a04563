package p2p

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	queueLength     = 1024
	maxMessageBytes = 2 << 20
	// abandonedTimeout is far above the time that a message spends in gossipsub's queue.
	abandonedTimeout = 10 * time.Second
	// maxPeerTopics is above the number of topics of a network.
	maxPeerTopics = 128
	// maxIgnoredMessages of a member in one slot enter the seen cache (GOSSIP-6).
	maxIgnoredMessages = 1024
)

// router is gossipsub with the settings of GOSSIP-1 and GOSSIP-2.
type router struct {
	network *Network
	pubsub  *pubsub.PubSub
	prefix  string
	// topics has every topic of the network, by name. It never changes.
	topics       map[string]*pubsub.Topic
	admission    *admission
	gate         *rpcGate
	peerEvents   event.Emitter
	isSubscribed atomic.Bool
	// ignoredMessages and requestedIDs are limited by GOSSIP-6.
	ignoredMessages, requestedIDs memberCounters

	mutex  sync.Mutex
	relays map[string]pubsub.RelayCancelFunc
}

// computeMessageID hashes the topic and the content, because messages have no author (GOSSIP-1).
func computeMessageID(message *pb.Message) string {
	merkle.PrepareHashing()
	digest := sha256.New()
	digest.Write(append([]byte(message.GetTopic()), 0))
	digest.Write(message.GetData())
	return string(digest.Sum(nil)[:messageIDBytes])
}

func newRouter(n *Network) (r *router, err error) {
	r = &router{
		network: n, prefix: fmt.Sprintf("/%s%x/", wire.Prefix, n.Identity.Chain.Network.GenesisRoot[:8]), admission: newAdmission(), gate: newRPCGate(n),
		topics: map[string]*pubsub.Topic{}, relays: map[string]pubsub.RelayCancelFunc{},
	}
	names := gossip.ListTopics()
	var fullNames []string
	for _, name := range names {
		fullNames = append(fullNames, r.prefix+name)
	}
	parameters, slot := pubsub.DefaultGossipSubParams(), n.config.GetDuration(timing.Slot)
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dout, parameters.Dlazy = 6, 4, 8, 2, 6
	parameters.HeartbeatInterval = min(2*time.Second, slot/3)
	parameters.PruneBackoff, parameters.UnsubscribeBackoff = max(slot, time.Second), max(slot, time.Second)
	parameters.GraftFloodThreshold = parameters.PruneBackoff / 2
	parameters.MaxIHaveLength, parameters.MaxIDontWantMessages = maxControlIDs, maxIDontWantRPCs
	r.peerEvents, err = n.host.EventBus().Emitter(new(event.EvtPeerIdentificationCompleted))
	if err != nil {
		return nil, err
	}
	r.pubsub, err = pubsub.NewGossipSub(n.ctx, r.gate,
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v12}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithGossipSubParams(parameters), pubsub.WithFloodPublish(false), pubsub.WithPeerExchange(false),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(computeMessageID),
		pubsub.WithSeenMessagesTTL(8*slot), pubsub.WithMaxMessageSize(maxMessageBytes), pubsub.WithValidateThrottle(maxUnvalidatedMessages),
		pubsub.WithPeerOutboundQueueSize(queueLength), pubsub.WithValidateQueueSize(maxUnvalidatedMessages), pubsub.WithValidateWorkers(1),
		pubsub.WithSubscriptionFilter(pubsub.WrapLimitSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(fullNames...), maxPeerTopics)),
		pubsub.WithPeerScore(
			&pubsub.PeerScoreParams{AppSpecificScore: r.computeScore, AppSpecificWeight: 1,
				DecayInterval: 8 * max(slot, time.Second), DecayToZero: 0.01, SeenMsgTTL: slot},
			&pubsub.PeerScoreThresholds{GossipThreshold: -1, PublishThreshold: -1, GraylistThreshold: -1},
		),
		pubsub.WithAppSpecificRpcInspector(r.inspectRPC), pubsub.WithRawTracer(tracer{r}),
	)
	if err != nil {
		return nil, fmt.Errorf("create gossipsub: %w", err)
	}
	for _, name := range names {
		r.topics[name], err = r.pubsub.Join(r.prefix + name)
		if err != nil {
			return nil, err
		}
		err = r.pubsub.RegisterTopicValidator(r.prefix+name, r.validateMessage, pubsub.WithValidatorConcurrency(maxUnvalidatedMessages))
		if err != nil {
			return nil, err
		}
	}
	return r, nil
}

// startGossip makes gossipsub open its stream to an authenticated peer. It learns of peers only from identify's event.
func (r *router) startGossip(id peer.ID) {
	_ = r.peerEvents.Emit(event.EvtPeerIdentificationCompleted{Peer: id, Protocols: []protocol.ID{pubsub.GossipSubID_v12}}) // It is never closed.
}

func (r *router) getName(message *pb.Message) string {
	return strings.TrimPrefix(message.GetTopic(), r.prefix)
}

// computeScore graylists a peer that is no longer authenticated, so that gossipsub sends it nothing (NET-SESSION-3).
func (r *router) computeScore(id peer.ID) float64 {
	if r.network.isAuthenticated(id) {
		return 0
	}
	return -2
}

// inspectRPC counts every copy of a block or manifest, and admits messages. It drops those of a peer that is no longer authenticated,
// because gossipsub has no score for a peer that has refused this node's stream.
func (r *router) inspectRPC(id peer.ID, rpc *pubsub.RPC) error {
	defer r.gate.releaseRPC(id, nil)
	sender, member := r.network.findAuthenticated(id)
	if sender == nil {
		rpc.Publish, rpc.Control = nil, nil
	}
	r.filterControl(rpc.Control, member)
	isPastIgnoredLimit := len(rpc.Publish) > 0 && r.ignoredMessages.addCount(member, r.network.getClockSlot(), 0) >= maxIgnoredMessages
	rpc.Publish = slices.DeleteFunc(rpc.Publish, func(message *pb.Message) bool {
		name := r.getName(message)
		if !r.isSubscribed.Load() || !r.isKnownTopic(message.GetTopic()) {
			return true
		}
		if name == gossip.TopicBlock || name == gossip.TopicManifest {
			r.network.Node.CountReceivedBlockBytes(len(message.Data))
		}
		isAdmitted := !isPastIgnoredLimit && r.admission.admitMessage(message, sender, member, r.network.getElapsed())
		if !isAdmitted {
			r.network.Node.CountGossip(name, "dropped")
		}
		return !isAdmitted
	})
	return nil
}

func (r *router) validateMessage(_ context.Context, id peer.ID, message *pubsub.Message) pubsub.ValidationResult {
	if id == r.network.host.ID() {
		return pubsub.ValidationAccept // The publisher has validated it.
	}
	reserved := r.admission.takeReservation(message.Message)
	defer r.admission.releaseReservation(reserved)
	key, _ := toNodeKey(id)
	result := r.network.Node.ValidateGossip(key, r.getName(message.Message), message.Data)
	if result.Verdict == gossip.Reject && reserved.sender != nil {
		r.network.penalizePeer(reserved.sender, minorPenalty, result.Cause)
	}
	if result.Verdict == gossip.Ignore && reserved.sender != nil {
		r.ignoredMessages.addCount(reserved.member, r.network.getClockSlot(), 1)
	}
	return [...]pubsub.ValidationResult{gossip.Accept: pubsub.ValidationAccept,
		gossip.Ignore: pubsub.ValidationIgnore, gossip.Reject: pubsub.ValidationReject}[result.Verdict]
}

// SetSubscribed relays all topics or none (GOSSIP-3). A relay is a subscription without a queue: validation has all the effects.
func (n *Network) SetSubscribed(isSubscribed bool) error {
	r := n.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isSubscribed.Store(isSubscribed)
	for name, topic := range r.topics {
		if !isSubscribed && r.relays[name] != nil {
			r.relays[name]()
			delete(r.relays, name)
		} else if isSubscribed && r.relays[name] == nil {
			cancel, err := topic.Relay()
			if err != nil {
				return err
			}
			r.relays[name] = cancel
		}
	}
	return nil
}

// CountSubscriptions returns the number of topics that the node subscribes to.
func (n *Network) CountSubscriptions() int {
	n.router.mutex.Lock()
	defer n.router.mutex.Unlock()
	return len(n.router.relays)
}

// PublishMessage publishes a message that the caller has validated.
func (n *Network) PublishMessage(topic string, data []byte) error {
	return n.router.topics[topic].Publish(n.ctx, data)
}

// tracer counts duplicates and drops.
type tracer struct{ *router }

func (t tracer) DuplicateMessage(message *pubsub.Message) {
	t.admission.releaseReservation(t.admission.takeReservation(message.Message))
	t.network.Node.CountGossip(t.getName(message.Message), "duplicate")
}

func (t tracer) RejectMessage(message *pubsub.Message, reason string) {
	t.admission.releaseReservation(t.admission.takeReservation(message.Message))
	if reason == pubsub.RejectValidationQueueFull || reason == pubsub.RejectValidationThrottled {
		t.network.Node.CountGossip(t.getName(message.Message), "dropped")
	}
}

func (t tracer) DropRPC(rpc *pubsub.RPC, _ peer.ID) {
	for _, message := range rpc.Publish {
		t.network.Node.CountGossip(t.getName(message), "dropped")
	}
}

func (t tracer) SendRPC(rpc *pubsub.RPC, id peer.ID) {
	for _, want := range rpc.GetControl().GetIwant() {
		if receiver, member := t.network.findAuthenticated(id); receiver != nil {
			t.requestedIDs.addCount(member, t.network.getClockSlot(), len(want.MessageIDs))
		}
	}
}

func (tracer) OnNewOutboundStream(peer.ID, protocol.ID) {}

func (tracer) OnClosedOutboundStream(peer.ID) {}

func (tracer) Join(string) {}

func (tracer) Leave(string) {}

func (tracer) Graft(peer.ID, string) {}

func (tracer) Prune(peer.ID, string) {}

func (tracer) ValidateMessage(*pubsub.Message) {}

func (tracer) DeliverMessage(*pubsub.Message) {}

func (tracer) ThrottlePeer(peer.ID) {}

func (tracer) RecvRPC(*pubsub.RPC) {}

func (tracer) SendRPCCompleted(*pubsub.RPC, peer.ID, time.Duration) {}

func (tracer) UndeliverableMessage(*pubsub.Message) {}
