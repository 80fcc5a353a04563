package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/forwarder"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
	"puddlewick.example/puddlewick/internal/testing/simulation"
)

// simulatedEnvironment implements environment on a simulation.Host.
type simulatedEnvironment struct {
	scheduler
	core         *core
	peers        []simulation.Peer
	cancel       context.CancelFunc
	statuses     map[int]*wire.PeerStatus // nil for a connected peer without a status.
	established  map[int]bool
	sentStatuses map[int]sentStatus
	statusCount  int
	links        []grid.Origin
	topics       []string
}

type sentStatus struct {
	slot     int64
	headRoot types.Root
}

func (e *simulatedEnvironment) ListLinks() []grid.Origin { return e.links }

func (*simulatedEnvironment) HasOnlyDialledLinks() bool { return false }

func (e *simulatedEnvironment) findPeer(key types.EdKey) int {
	return slices.IndexFunc(e.peers, func(peer simulation.Peer) bool { return peer.PublicKey == key })
}

func (*simulatedEnvironment) HasBootNodes() bool { return true }

func (*simulatedEnvironment) HasAddressBook() bool { return true }

func (*simulatedEnvironment) CheckConnections() {}

func (*simulatedEnvironment) ReportSilentLink(types.EdKey) {}

func (*simulatedEnvironment) NoteRoute(uint64, *types.Route) {}

func (*simulatedEnvironment) SaveDivergence(*chain.Failure) error { return nil }

func (e *simulatedEnvironment) Exit(err error) { e.host.Fail(err) }

func (e *simulatedEnvironment) BanLink(origin grid.Origin, cause error) {
	e.host.BanLink(e.findPeer(origin.Key), cause)
}

func (e *simulatedEnvironment) SendLinkFrame(key types.EdKey, frame wire.Frame) {
	e.host.SendLinkFrame(e.findPeer(key), simulation.Frame{Kind: frame.Kind, Payload: frame.Payload})
}

func (e *simulatedEnvironment) ListStatuses() (live []wire.PeerStatus) {
	for _, status := range e.statuses {
		if status != nil && e.Elapsed() <= status.ReceivedAt+e.core.network.GetDuration(timing.PeerLiveness) {
			live = append(live, *status)
		}
	}
	slices.SortFunc(live, func(left, right wire.PeerStatus) int {
		return cmp.Or(cmp.Compare(left.ReceivedAt, right.ReceivedAt), bytes.Compare(left.Key[:], right.Key[:]))
	})
	return live
}

func (e *simulatedEnvironment) ListSilentStatuses() (silent []wire.PeerStatus) {
	for _, status := range e.statuses {
		if status != nil && e.Elapsed() > status.ReceivedAt+e.core.network.GetDuration(timing.PeerLiveness) {
			silent = append(silent, *status)
			silent[len(silent)-1].IsSilent = true
		}
	}
	return silent
}

func (e *simulatedEnvironment) PublishMessage(topic string, data []byte) error {
	e.host.Publish(topic, data)
	return nil
}

func (e *simulatedEnvironment) SetSubscribed(isSubscribed bool) error {
	e.topics = nil
	if isSubscribed {
		e.topics = gossip.ListTopics()
	}
	return nil
}

func (e *simulatedEnvironment) sendStatus(peer int) {
	status := e.core.GetStatus()
	e.sentStatuses[peer] = sentStatus{e.core.getClockSlot(), types.ComputeRoot(&status.Head)}
	if !status.IsReady && e.core.HasSyncedMarker() {
		e.host.SendSynced(peer)
	}
	e.host.SendStatus(peer, types.Encode(status))
	if certificate := e.core.EncodeUnincludedCertificate(); certificate != nil {
		e.host.SendCertificate(peer, certificate)
	}
}

func (e *simulatedEnvironment) BroadcastStatus() {
	for _, peer := range slices.Sorted(maps.Keys(e.statuses)) {
		e.sendStatus(peer)
	}
}

func (e *simulatedEnvironment) SendStatusToNextPeer() {
	if peers := slices.Sorted(maps.Keys(e.statuses)); len(peers) > 0 {
		e.statusCount++
		e.sendStatus(peers[e.statusCount%len(peers)])
	}
}

func (e *simulatedEnvironment) CompleteStatuses(headRoot types.Root) {
	for _, peer := range slices.Sorted(maps.Keys(e.statuses)) {
		if e.sentStatuses[peer] != (sentStatus{e.core.getClockSlot(), headRoot}) {
			e.sendStatus(peer)
		}
	}
}

func (e *simulatedEnvironment) SendRequest(_ context.Context, request *wire.Request) (err error) {
	var frames []simulation.Frame
	peer, answered := e.findPeer(request.Peer), limits.NewSignal()
	e.host.SendRequest(peer, simulation.Frame{Kind: request.Kind, Payload: request.Payload}, func(received []simulation.Frame, requestErr error) {
		frames, err = received, requestErr
		answered.Notify()
		e.runDueJobs()
	})
	if !e.Wait(answered, clock.Never) {
		return context.Canceled
	}
	if errors.Is(err, simulation.ErrRequestTimeout) {
		return wire.ErrTimeout
	}
	for _, frame := range frames {
		if err == nil {
			err = wire.DecodeResponseError(frame.Kind, frame.Payload)
		}
		if err == nil {
			err = request.HandleData(frame.Payload)
		}
	}
	if errors.Is(err, wire.ErrInvalid) {
		e.host.BanPeer(peer, err)
	} else if errors.Is(err, wire.ErrStop) {
		return nil
	}
	return err
}

func (e *simulatedEnvironment) DialForwarding(target types.RouteNode) forwarder.Connection {
	return forwardingConnection{e.host, e.findPeer(target.PublicKey)}
}

type forwardingConnection struct {
	host *simulation.Host
	peer int
}

func (forwardingConnection) IsClosed() bool { return false }

func (forwardingConnection) Close() {}

func (c forwardingConnection) TrySendBatch(batch *types.TransferBatch) bool {
	c.host.SendTransferBatch(c.peer, batch.Encode())
	return true
}

// CountBegunBatches counts all, because TrySendBatch writes at once.
func (forwardingConnection) CountBegunBatches(uint64) int { return math.MaxInt }

// RequestParts is never needed, because the simulation's proposals have all their parts.
func (c forwardingConnection) RequestParts(*types.PartSet) {
	c.host.Fail(errors.New("unexpected request for parts"))
}

type signerConnection struct {
	host   *simulation.Host
	number int
}

func (c signerConnection) Send(frames ...wire.Frame) {
	for _, frame := range frames {
		c.host.SendSignerFrame(c.number, simulation.Frame{Kind: frame.Kind, Payload: frame.Payload})
	}
}

func (c signerConnection) CloseWithGoodbye(goodbye *types.Goodbye) {
	c.host.Fail(fmt.Errorf("a correct signer was refused: %s", goodbye.Message))
}
