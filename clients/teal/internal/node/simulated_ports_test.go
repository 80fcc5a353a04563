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

	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
	"puddlewick.example/puddlewick/internal/testing/simulation"
)

// simulatedPorts implements PeerPort, DirectPort and Forwarder on the simulator's host.
type simulatedPorts struct {
	process *process
	ctx     context.Context

	mutex         sync.Mutex
	peers         map[int]*wire.PeerStatus
	topics        []string
	lastBroadcast time.Time
	plan          *pool.Plan
	sentBytes     map[int]int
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

func (s *simulatedPorts) BroadcastStatus() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastBroadcast = time.Now()
	for _, peer := range slices.Sorted(maps.Keys(s.peers)) {
		s.sendStatus(peer)
	}
}

func (s *simulatedPorts) sendStatus(peer int) {
	status := ssz.Encode(s.process.node.GetStatus())
	s.process.addOutput(func() { s.process.Host.SendStatus(peer, status) }, "status", peer)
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
		s.process.call(func() {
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
	}
	for ; err == nil && len(frames) > 0; frames = frames[1:] {
		err = wire.CheckResponseKind(frames[0].Kind, frames[0].Payload)
		if err == nil {
			err = receive(frames[0].Payload)
		}
	}
	if errors.Is(err, wire.ErrEnough) {
		return ctx.Err()
	}
	return err
}

func (s *simulatedPorts) Send(nodes []wire.RouteNode, plan *pool.Plan) {
	if plan != s.plan {
		s.plan, s.sentBytes = plan, map[int]int{}
	}
	for _, node := range nodes {
		if peer := s.findPeer(node.PublicKey); s.sentBytes[peer] < len(plan.Transfers) {
			batch := ssz.Encode(&wire.TransferBatch{Slot: plan.Slot, Transfers: plan.Transfers[s.sentBytes[peer]:]})
			s.process.addOutput(func() { s.process.Host.SendTransferBatch(peer, batch) }, "batch", peer)
			s.sentBytes[peer] = len(plan.Transfers)
		}
	}
}

func (s *simulatedPorts) SetTopics(names []string) error {
	s.topics = slices.Compact(slices.Sorted(slices.Values(names)))
	return nil
}

func (s *simulatedPorts) Publish(topic string, data []byte) error {
	s.process.addOutput(func() { s.process.Host.Publish(topic, data) }, "publication", sha256.Sum256(data))
	return nil
}

func (s *simulatedPorts) Penalize(key types.EdKey, _ int, cause error) {
	s.process.addOutput(func() { s.process.Host.BanPeer(s.findPeer(key), cause) }, "ban", key)
}

func (s *simulatedPorts) CountLivePeers() int              { return len(s.ListStatuses()) }
func (*simulatedPorts) IsConfigured() bool                 { return true }
func (*simulatedPorts) Start() error                       { return nil }
func (*simulatedPorts) Serve()                             {}
func (*simulatedPorts) Close() error                       { return nil }
func (*simulatedPorts) CheckPeers(bool, int64)             {}
func (*simulatedPorts) CheckConnections(bool, int64)       {}
func (*simulatedPorts) SetDialTargets(int, []uint64)       {}
func (*simulatedPorts) SetNodes(_, _ []wire.RouteNode)     {}
func (*simulatedPorts) TakeChangedBook() []wire.PeerRecord { return nil }
func (*simulatedPorts) MeasureBook() (size, limit int)     { return 0, 0 }
func (*simulatedPorts) ListPeers() []p2p.PeerSummary       { return nil }
func (*simulatedPorts) GetPeerID() string                  { return "" }
func (*simulatedPorts) CountTopics() int                   { return 0 }
func (*simulatedPorts) CountBans() int                     { return 0 }

// The simulation's blocks are small enough for the block topic.
func (*simulatedPorts) StartAssembly(*types.BlockManifest, types.Transfers) {}
func (*simulatedPorts) StopPartRequests(types.Root)                         {}
func (*simulatedPorts) GetSyncDelay(types.Root) time.Duration               { return 0 }
func (*simulatedPorts) MeasureAssemblies() (size, limit int)                { return 0, 0 }
