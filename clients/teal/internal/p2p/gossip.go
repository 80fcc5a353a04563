package p2p

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/event"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	gossipQueueMessages   = 1024
	maxGossipMessageBytes = 2 << 20
	// maxGossipControlBytes fits an IHAVE of 5,000 ids, the default limit of gossipsub.
	maxGossipControlBytes = 128 << 10
	unauthenticatedScore  = -100
)

type gossipState struct {
	router          *pubsub.PubSub
	peerEmitter     event.Emitter
	backlogs        sendBacklogs
	prefix          string
	admission       admission
	operationQuotas [types.MaxMembers]operationQuota
	isSubscribed    atomic.Bool

	mutex  sync.Mutex
	topics map[string]*pubsub.Topic
	relays map[string]pubsub.RelayCancelFunc
}

// computeMessageID returns the id by which gossip detects duplicates (GOSSIP-1).
func computeMessageID(message *pubsubpb.Message) string {
	merkle.ClearVectorState() // See merkle.HashBytes.
	hash := sha256.New()
	hash.Write([]byte(message.GetTopic()))
	hash.Write([]byte{0})
	hash.Write(message.GetData())
	return string(hash.Sum(nil)[:messageIDSize])
}

// startGossip configures and starts the gossip router (GOSSIP-2). The only score is the one that silences unauthenticated peers
// (NET-SESSION-3).
func (h *Host) startGossip() (err error) {
	h.gossip.prefix = fmt.Sprintf("/puddlewick/2/%x/", h.Network.GenesisRoot[:8])
	h.gossip.topics, h.gossip.relays = map[string]*pubsub.Topic{}, map[string]pubsub.RelayCancelFunc{}
	h.gossip.admission.reservations = map[*pubsubpb.Message]reservation{}
	h.gossip.backlogs.counts = map[libp2ppeer.ID]int{}
	if h.gossip.peerEmitter, err = h.host.EventBus().Emitter(new(event.EvtPeerIdentificationCompleted)); err != nil {
		return err
	}
	parameters := pubsub.DefaultGossipSubParams()
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dout, parameters.Dlazy = 6, 4, 8, 2, 6
	parameters.HeartbeatInterval = min(2*time.Second, h.slotDuration/3)
	// One round of IHAVE gives a node about six offers of each message that its mesh has lost.
	parameters.HistoryGossip, parameters.MaxIHaveLength = 1, maxRequestedIDs
	parameters.PruneBackoff = max(h.slotDuration, time.Second)
	parameters.UnsubscribeBackoff = parameters.PruneBackoff
	getScore := func(id libp2ppeer.ID) float64 {
		if _, isAuthenticated := h.findMember(id); isAuthenticated {
			return 0
		}
		return unauthenticatedScore
	}
	names := gossip.ListTopics()
	for index := range names {
		names[index] = h.gossip.prefix + names[index]
	}
	h.gossip.router, err = pubsub.NewGossipSub(h.ctx, gossipHost{h.host, h},
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v12}, pubsub.GossipSubDefaultFeatures), pubsub.WithGossipSubParams(parameters),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(computeMessageID),
		pubsub.WithMaxMessageSize(maxGossipMessageBytes), pubsub.WithMaxControlMessageSize(maxGossipControlBytes), pubsub.WithSeenMessagesTTL(8*h.slotDuration),
		pubsub.WithFloodPublish(false), pubsub.WithPeerOutboundQueueSize(gossipQueueMessages), pubsub.WithValidateQueueSize(validationQueueMessages),
		pubsub.WithValidateWorkers(1), pubsub.WithValidateThrottle(maxUnvalidatedMessages),
		pubsub.WithSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(names...)),
		pubsub.WithAppSpecificRpcInspector(h.inspectRPC), pubsub.WithRawTracer(tracer{h}), pubsub.WithLogger(slog.New(slog.DiscardHandler)),
		pubsub.WithPeerScore(
			&pubsub.PeerScoreParams{SkipAtomicValidation: true, AppSpecificScore: getScore, AppSpecificWeight: 1,
				DecayInterval: time.Minute, DecayToZero: 0.01, SeenMsgTTL: time.Second},
			&pubsub.PeerScoreThresholds{SkipAtomicValidation: true, GossipThreshold: -1, PublishThreshold: -2, GraylistThreshold: -3}),
	)
	return err
}

// inspectRPC removes from an inbound RPC what must not reach the seen cache (NET-SESSION-3, GOSSIP-5).
func (h *Host) inspectRPC(id libp2ppeer.ID, rpc *pubsub.RPC) error {
	if current := h.lockAndGetPeer(id); current != nil {
		signalChannel(current.inspectedRPCs)
	}
	// The peer may have left since the RPC was read.
	member, isAuthenticated := h.findMember(id)
	if !isAuthenticated {
		rpc.Publish, rpc.Control = nil, nil
	}
	h.filterControl(id, rpc.Control)
	clockSlot := h.getClockSlot()
	rpc.Publish = slices.DeleteFunc(rpc.Publish, func(message *pubsubpb.Message) bool {
		name, hasPrefix := strings.CutPrefix(message.GetTopic(), h.gossip.prefix)
		if !hasPrefix || !slices.Contains(gossip.ListTopics(), name) || !h.gossip.isSubscribed.Load() {
			return true
		}
		isAdmitted := !hasExtraFields(message) && h.gossip.admission.reserveMessage(member, message, clockSlot)
		if !isAdmitted {
			h.Handler.CountGossip(name, "dropped", len(message.GetData()))
		}
		return !isAdmitted
	})
	return nil
}

func (h *Host) getClockSlot() int64 { return h.Network.GetSlotAt(h.Handler.GetTimeMs()) }

func (h *Host) joinTopic(name string) (*pubsub.Topic, error) {
	if topic := h.gossip.topics[name]; topic != nil {
		return topic, nil
	}
	validate := func(_ context.Context, from libp2ppeer.ID, message *pubsub.Message) pubsub.ValidationResult {
		defer h.gossip.admission.releaseMessage(message.Message)
		result := h.validateMessage(name, from, message.GetData())
		if result != pubsub.ValidationAccept {
			h.gossip.admission.countUnaccepted(message.Message, h.getClockSlot())
		}
		return result
	}
	if err := h.gossip.router.RegisterTopicValidator(h.gossip.prefix+name, validate, pubsub.WithValidatorConcurrency(maxUnvalidatedMessages)); err != nil {
		return nil, err
	}
	topic, err := h.gossip.router.Join(h.gossip.prefix + name)
	h.gossip.topics[name] = topic
	return topic, err
}

func (h *Host) validateMessage(topic string, from libp2ppeer.ID, data []byte) pubsub.ValidationResult {
	if from == h.host.ID() { // The node validates its own messages before it publishes them.
		return pubsub.ValidationAccept
	}
	var err error
	if topic == gossip.TopicOperation {
		err = h.validateOperation(from, data)
	} else {
		err = h.Handler.ValidateGossip(topic, data)
	}
	switch {
	case err == nil:
		return pubsub.ValidationAccept
	case gossip.IsIgnored(err):
		return pubsub.ValidationIgnore
	}
	key, _ := toNodeKey(from)
	h.PenalizePeer(key, wire.PenaltyGossip, err)
	return pubsub.ValidationReject
}

// SetSubscribed subscribes to all topics or to none. Messages are consumed by validation, so the host
// only relays them.
func (h *Host) SetSubscribed(isSubscribed bool) error {
	h.gossip.mutex.Lock()
	defer h.gossip.mutex.Unlock()
	h.gossip.isSubscribed.Store(isSubscribed)
	for _, name := range gossip.ListTopics() {
		cancel := h.gossip.relays[name]
		if cancel != nil && !isSubscribed {
			cancel()
			delete(h.gossip.relays, name)
		}
		if cancel != nil || !isSubscribed {
			continue
		}
		topic, err := h.joinTopic(name)
		if err != nil {
			return err
		}
		h.gossip.relays[name], err = topic.Relay()
		if err != nil {
			return err
		}
	}
	return nil
}

// CountTopics returns the number of subscriptions.
func (h *Host) CountTopics() int {
	h.gossip.mutex.Lock()
	defer h.gossip.mutex.Unlock()
	return len(h.gossip.relays)
}

// Publish sends a message that the node has validated.
func (h *Host) Publish(name string, data []byte) error {
	h.gossip.mutex.Lock()
	topic, err := h.joinTopic(name)
	h.gossip.mutex.Unlock()
	if err != nil {
		return err
	}
	return topic.Publish(h.ctx, data)
}

// tracer counts the messages that never reach validation, and the unsent RPCs.
type tracer struct{ host *Host }

func (t tracer) countMessage(message *pubsubpb.Message, result string, size int) {
	if name, isKnown := strings.CutPrefix(message.GetTopic(), t.host.gossip.prefix); isKnown {
		t.host.Handler.CountGossip(name, result, size)
	}
}

func (t tracer) DuplicateMessage(message *pubsub.Message) {
	t.host.gossip.admission.releaseMessage(message.Message)
	if message.ReceivedFrom != t.host.host.ID() {
		t.countMessage(message.Message, "duplicate", len(message.GetData()))
	}
}

func (t tracer) RejectMessage(message *pubsub.Message, reason string) {
	t.host.gossip.admission.releaseMessage(message.Message)
	if reason == pubsub.RejectValidationQueueFull || reason == pubsub.RejectValidationThrottled {
		t.countMessage(message.Message, "dropped", len(message.GetData()))
	}
}

func (t tracer) DropRPC(rpc *pubsub.RPC, _ libp2ppeer.ID) {
	for _, message := range rpc.GetPublish() {
		t.countMessage(message, "dropped", 0)
	}
}

func (t tracer) SendRPC(_ *pubsub.RPC, id libp2ppeer.ID) { t.host.gossip.backlogs.addCount(id, 1) }

func (t tracer) SendRPCCompleted(_ *pubsub.RPC, id libp2ppeer.ID, _ time.Duration) {
	t.host.gossip.backlogs.addCount(id, -1)
}

func (t tracer) OnClosedOutboundStream(id libp2ppeer.ID) { t.host.gossip.backlogs.removePeer(id) }

func (tracer) OnNewOutboundStream(libp2ppeer.ID, protocol.ID) {}
func (tracer) Join(string)                                    {}
func (tracer) Leave(string)                                   {}
func (tracer) Graft(libp2ppeer.ID, string)                    {}
func (tracer) Prune(libp2ppeer.ID, string)                    {}
func (tracer) ValidateMessage(*pubsub.Message)                {}
func (tracer) DeliverMessage(*pubsub.Message)                 {}
func (tracer) ThrottlePeer(libp2ppeer.ID)                     {}
func (tracer) RecvRPC(*pubsub.RPC)                            {}
func (tracer) UndeliverableMessage(*pubsub.Message)           {}
