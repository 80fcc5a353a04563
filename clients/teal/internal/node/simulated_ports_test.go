package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
	"puddlewick.example/puddlewick/internal/testing/simulation"
)

type sentPlan struct {
	plan       *pool.Plan
	batchCount int
}

// simulatedPorts implements every port on the simulator's host.
type simulatedPorts struct {
	idlePorts // The simulator dials, and its blocks need no parts.
	process   *process
	ctx       context.Context

	mutex         sync.Mutex
	peers         map[int]*wire.PeerStatus
	topics        []string
	dueStatuses   []int
	lastBroadcast time.Time
	sentPlans     map[int]sentPlan
}

func (s *simulatedPorts) findPeer(key types.EdKey) int {
	return slices.IndexFunc(s.process.Peers, func(peer simulation.Peer) bool { return peer.PublicKey == key })
}

func (s *simulatedPorts) setPeer(peer int, status *wire.PeerStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers[peer] = status
	if status == nil {
		delete(s.peers, peer)
	}
}

func (s *simulatedPorts) updateStatus(peer int, status *wire.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.peers[peer]
	current.Key, current.IsLive = s.process.Peers[peer].PublicKey, true
	current.Member, current.Client = s.process.Peers[peer].Member, s.process.Peers[peer].Client
	current.Update(status, time.Now())
}

func (s *simulatedPorts) ListStatuses() (statuses []wire.PeerStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range rand.New(rand.NewPCG(s.process.Seed, uint64(time.Now().UnixNano()))).Perm(len(s.process.Peers)) {
		if status := s.peers[peer]; status != nil && status.IsRecent(s.process.node.Network.GetDuration(1)) {
			statuses = append(statuses, *status)
		}
	}
	return statuses
}

func (s *simulatedPorts) ListSilentStatuses() (statuses []wire.PeerStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, status := range s.peers {
		if !status.ReceivedAt.IsZero() && !status.IsRecent(s.process.node.Network.GetDuration(1)) {
			statuses = append(statuses, *status)
			statuses[len(statuses)-1].IsLive = false
		}
	}
	return statuses
}

func (s *simulatedPorts) BroadcastStatus() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastBroadcast = time.Now()
	s.dueStatuses = append(s.dueStatuses, slices.Sorted(maps.Keys(s.peers))...)
}

// The simulator has few peers, so each gets every status.
func (s *simulatedPorts) SendStatusInRotation() { s.BroadcastStatus() }

// flushStatuses sends the latest status, as a session's writer does when it gets to run.
func (s *simulatedPorts) flushStatuses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range slices.Compact(slices.Sorted(slices.Values(s.dueStatuses))) {
		s.sendStatus(peer)
	}
	s.dueStatuses = nil
}

func (s *simulatedPorts) sendStatus(peer int) {
	handler := newPeerHandler(s.process.node)
	status := ssz.Encode(handler.GetStatus())
	if !handler.GetStatus().IsReady && handler.HasSyncedMarker() {
		s.process.addOutput(func() { s.process.Host.SendSynced(peer) }, "status", peer)
	}
	s.process.addOutput(func() { s.process.Host.SendStatus(peer, status) }, "status", peer)
	if certificate := handler.GetUnincludedCertificate(); certificate != nil {
		s.process.addOutput(func() { s.process.Host.SendCertificate(peer, ssz.Encode(certificate)) }, "status", peer)
	}
}

func (s *simulatedPorts) GetLastBroadcast() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastBroadcast
}

func (s *simulatedPorts) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func([]byte) error) (err error) {
	var payload []byte
	if request != nil {
		payload = ssz.Encode(request)
	}
	var frames []simulation.Frame
	done := make(chan struct{})
	handleResponse := func(response []simulation.Frame, failure error) {
		s.process.callInBubble(func() {
			frames, err = response, failure
			close(done)
		})
	}
	send := func() {
		s.process.Host.SendRequest(s.findPeer(key), simulation.Frame{Kind: kind, Payload: payload}, handleResponse)
	}
	s.process.addOutput(send, "request", key, kind, payload)
	select {
	case <-done:
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	if errors.Is(err, simulation.ErrRequestTimeout) {
		return wire.ErrTimeout
	} else if errors.Is(err, simulation.ErrRequestFailed) {
		return wire.ErrNotConnected
	}
	for ; err == nil && len(frames) > 0; frames = frames[1:] {
		err = wire.CheckResponseKind(frames[0].Kind, frames[0].Payload)
		if err == nil {
			err = receive(frames[0].Payload)
		}
	}
	if errors.Is(err, wire.ErrStopReading) {
		return ctx.Err()
	}
	return err
}

func (s *simulatedPorts) Send(nodes []wire.RouteNode, plan *pool.Plan) {
	if s.sentPlans == nil {
		s.sentPlans = map[int]sentPlan{}
	}
	for _, node := range nodes {
		peer := s.findPeer(node.PublicKey)
		if s.sentPlans[peer].plan != plan {
			s.sentPlans[peer] = sentPlan{plan: plan}
		}
		for _, transfers := range plan.Batches[s.sentPlans[peer].batchCount:] {
			batch := ssz.Encode(&wire.TransferBatch{Slot: plan.Slot, Transfers: transfers})
			s.process.addOutput(func() { s.process.Host.SendTransferBatch(peer, batch) }, "batch", peer)
		}
		s.sentPlans[peer] = sentPlan{plan, len(plan.Batches)}
		plan.NoteSent(len(plan.Batches))
	}
}

func (s *simulatedPorts) SetSubscribed(isSubscribed bool) error {
	s.topics = nil
	if isSubscribed {
		s.topics = gossip.ListTopics()
	}
	return nil
}

func (s *simulatedPorts) Publish(topic string, data []byte) error {
	s.process.addOutput(func() { s.process.Host.Publish(topic, data) }, "publication", sha256.Sum256(data))
	return nil
}

func (s *simulatedPorts) PenalizePeer(key types.EdKey, _ int, cause error) {
	s.process.addOutput(func() { s.process.Host.BanPeer(s.findPeer(key), cause) }, "ban", key)
}

func (s *simulatedPorts) CountLivePeers() int { return len(s.ListStatuses()) }
func (*simulatedPorts) HasBootNodes() bool    { return true }

// simulatedLink implements grid.Endpoint.
type simulatedLink struct {
	process *process
	peer    int
}

func toSimulatedFrame(frame []byte) simulation.Frame {
	return simulation.Frame{Kind: frame[wire.FrameHeaderSize-1], Payload: frame[wire.FrameHeaderSize:]}
}

func (l simulatedLink) SendFrame(frame []byte) {
	if toSimulatedFrame(frame).Kind == wire.KindLinkState { // The simulator does that exchange.
		return
	}
	l.process.addOutput(func() { l.process.Host.SendLinkFrame(l.peer, toSimulatedFrame(frame)) }, "link", l.peer)
}

func (l simulatedLink) Ban(cause error) {
	l.process.addOutput(func() { l.process.Host.BanLink(l.peer, cause) }, "link ban", l.peer)
}

// ReplaceSilent does nothing, because the simulator links all nodes.
func (simulatedLink) ReplaceSilent() {}
