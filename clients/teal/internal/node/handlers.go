package node

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	silentForwarderSlots = 8
	// unincludedCertificateAgeSlots is the age from which an unincluded certificate follows each status (NET-STATUS-3).
	unincludedCertificateAgeSlots = 2
)

// peerHandler implements p2p.Handler with the node's services.
type peerHandler struct {
	*Identity
	*GossipService
	*previewService
	*Metrics
	*duplicateDetector
	node *Node
}

func newPeerHandler(n *Node) peerHandler {
	return peerHandler{n.Identity, n.Gossip, n.previews, n.Metrics, n.duplicates, n}
}

func (h peerHandler) GetStatus() *wire.Status {
	n := h.node
	snapshot := n.loadSnapshot()
	_, horizon := snapshot.GetReportedFinality()
	return n.Faults.FilterStatus(&wire.Status{
		ClockMs: uint64(n.GetTimeMs()), Head: snapshot.GetHead().Header, FinalizedHorizon: horizon,
		EarliestSlot: n.store.GetEarliestSlot(), IsReady: snapshot.IsReady(),
	})
}

func (h peerHandler) GetUnincludedCertificate() *types.Certificate {
	snapshot := h.node.snapshot.Load()
	highest := snapshot.HighestCertificate
	if highest == nil || !highest.Data.Position.IsAfter(snapshot.GetHead().Header.JustifiedPosition) ||
		int64(highest.Data.GetBlockSlot()) > h.node.GetClockSlot()-unincludedCertificateAgeSlots {
		return nil
	}
	return highest
}

func (h peerHandler) IsSyncing() bool                          { return h.node.snapshot.Load().State.IsCatchingUp() }
func (h peerHandler) HasSyncedMarker() bool                    { return h.node.countsAsSynced() }
func (h peerHandler) GetTimeMs() int64                         { return h.node.GetTimeMs() }
func (h peerHandler) IsBacked() bool                           { return h.node.signers.isBacked() }
func (h peerHandler) IsUnresponsive() bool                     { return h.node.Faults.IsUnresponsive() }
func (h peerHandler) HandleStatus()                            { h.node.handlePeerStatus() }
func (h peerHandler) HandleNewEntries()                        { h.node.Links.Wake() }
func (h peerHandler) ImportAssembled(block *types.SignedBlock) { h.node.imports.addBlock(block) }

func (n *Node) handlePeerStatus() {
	n.Syncer.Wake()
	n.roundTrips.wakeUp()
}

// directHandler implements direct.Handler.
type directHandler struct{ *Identity }

func (h directHandler) GetSegmentLimit() int           { return h.node.GetSegmentLimit() }
func (h directHandler) HandleDuplicate(address []byte) { h.node.duplicates.HandleDuplicate(address) }

// ServeDirect tells the three kinds of connection apart (DIRECT-1).
func (h directHandler) ServeDirect(connection *direct.Connection) error {
	n := h.node
	if connection.IsSigner() {
		return n.ServeSigner(connection)
	}
	n.book.AddFromHello(connection.GetPeerEntry())
	current := forwardingSession{node: n, connection: connection}
	for isFirst := true; ; isFirst = false {
		_ = connection.SetReadDeadline(time.Now().Add(n.Network.GetDuration(silentForwarderSlots)))
		kind, size, err := connection.ReadFrameHeader()
		if err != nil {
			return err
		}
		if isFirst && kind == wire.KindLinkState {
			payload, err := connection.ReadPayload(kind, size)
			if err := cmp.Or(err, connection.SetReadDeadline(time.Time{})); err != nil {
				return err
			}
			return n.Links.ServeLink(connection, payload)
		}
		if err := current.readFrame(kind, size); err != nil {
			return err
		}
	}
}

// forwardingSession is an inbound forwarding connection.
type forwardingSession struct {
	node       *Node
	connection *direct.Connection
	// sentParts has the parts of each kept block that the connection has been sent.
	sentParts []wire.PartSet
}

func (s *forwardingSession) readFrame(kind uint8, size int) error {
	if kind == wire.KindTransferBatch {
		return wire.ReadBatch(s.connection, size, func(piece []byte) error { return s.node.candidates.receiveBatch(s.connection.Hello.GetMember(), piece) })
	}
	payload, err := s.connection.ReadPayload(kind, size)
	if err == nil && kind == wire.KindProposalPartRequest {
		return handleDecoded(payload, s.serveParts)
	}
	return cmp.Or(err, wire.CheckUnknownKind(kind))
}

// serveParts sends a confirming node the parts of a block that this node has built (PART-CONFIRM-1).
func (s *forwardingSession) serveParts(set *wire.PartSet) error {
	n := s.node
	block := n.signers.findKeptBlock(set.BlockRoot)
	if block == nil || set.Parts.Len() != len(block.Body.GetPartRoots()) ||
		s.connection.Hello.GetMember() != n.GetHello().GetMember() && !n.Network.IsDevelopment {
		return nil
	}
	s.sentParts = slices.DeleteFunc(s.sentParts, func(other wire.PartSet) bool { return n.signers.findKeptBlock(other.BlockRoot) == nil })
	position := slices.IndexFunc(s.sentParts, func(other wire.PartSet) bool { return other.BlockRoot == set.BlockRoot })
	if position < 0 {
		position, s.sentParts = len(s.sentParts), append(s.sentParts, wire.PartSet{BlockRoot: set.BlockRoot, Parts: ssz.NewBitlist(set.Parts.Len())})
	}
	sent := s.sentParts[position].Parts
	for index := range set.Parts.ListIndices() {
		if sent.Get(index) {
			continue
		}
		sent.Set(index)
		_ = s.connection.SetWriteDeadline(time.Now().Add(n.Network.GetDuration(silentForwarderSlots)))
		part := &wire.BlockPart{BlockRoot: set.BlockRoot, Index: uint64(index), Transfers: block.Body.Transfers.GetPart(index)}
		if _, err := s.connection.Write(wire.EncodeFrame(wire.KindProposalPart, part)); err != nil {
			return err
		}
	}
	return nil
}
