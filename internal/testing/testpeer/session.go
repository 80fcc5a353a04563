package testpeer

import (
	"errors"
	"maps"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// ErrNotConnected reports that the stream for a message is not open.
var ErrNotConnected = errors.New("the test peer has no open stream to the node")

// openStream opens a stream on one connection; the host's own method would choose any.
func (p *Peer) openStream(connection network.Conn, id protocol.ID) (network.Stream, error) {
	stream, err := connection.NewStream(p.ctx)
	if err != nil {
		return nil, err
	}
	if err := multistream.SelectProtoOrFail(id, stream); err != nil {
		_ = stream.Reset()
		return nil, err
	}
	return stream, nil
}

func (p *Peer) openStreamOnAnyConnection(id protocol.ID) (network.Stream, error) {
	connections := p.host.Network().Conns()
	if len(connections) == 0 {
		return nil, ErrNotConnected
	}
	return p.openStream(connections[0], id)
}

// openSession sends Hello and the first status. A failure means that the node closed the connection.
func (p *Peer) openSession(connection network.Conn) {
	if p.options.Hello == nil {
		return
	}
	stream, err := p.openStream(connection, sessionProtocol)
	if err != nil {
		return
	}
	hello := *p.options.Hello
	hello.PeerAddress = []byte(p.Address.Address)
	if hello.DirectAddress == nil {
		hello.DirectAddress = hello.PeerAddress
	}
	// Without the lock, a test could observe the node's answer before the session is registered.
	p.mutex.Lock()
	_, err = stream.Write(NewFrame(KindHello, &hello).Encode())
	if err == nil {
		p.sessions[connection] = &sharedStream{stream: stream}
	}
	p.mutex.Unlock()
	p.sendStatus()
}

func (p *Peer) readSession(stream network.Stream) {
	defer stream.Close()
	for index := 0; ; index++ {
		frame, err := readFrame(stream)
		if err != nil {
			return
		}
		if (index == 0) != (frame.Kind == KindHello) {
			p.recordViolation("NET-SESSION-1: session frame %d has kind=%d, expected Hello first and only first", index, frame.Kind)
		}
		p.recordObservation(func(o *Observations) {
			switch frame.Kind {
			case KindHello:
				err = appendDecoded(&o.Hellos, frame)
			case KindStatus:
				err = appendDecoded(&o.Statuses, frame)
			case KindGoodbye:
				err = appendDecoded(&o.Goodbyes, frame)
			case KindCertificate:
				err = appendDecoded(&o.Certificates, frame)
			case KindSynced:
				o.SyncedCount++
			case KindBacking:
				err = appendDecoded(&o.Backings, frame)
			case KindReplacedEntry:
				err = appendDecoded(&o.ReplacedEntries, frame)
			case KindHave:
				err = appendDecoded(&o.Haves, frame)
			case KindPartRequest:
				err = appendDecoded(&o.PartRequests, frame)
			}
		})
		if err != nil {
			p.recordViolation("NET-SESSION-1: session frame of kind=%d: %w", frame.Kind, err)
		}
	}
}

func appendDecoded[T any](list *[]T, frame Frame) error {
	var value T
	if err := ssz.Unmarshal(frame.Payload, &value); err != nil {
		return err
	}
	*list = append(*list, value)
	return nil
}

// WriteSession writes data to every session stream.
func (p *Peer) WriteSession(data []byte) error {
	p.mutex.Lock()
	maps.DeleteFunc(p.sessions, func(connection network.Conn, _ *sharedStream) bool { return connection.IsClosed() })
	sessions := maps.Clone(p.sessions)
	p.mutex.Unlock()
	err := ErrNotConnected
	for _, session := range sessions {
		err = session.writeData(data)
	}
	return err
}

// SetChain replaces the chain that the peer serves, and announces its head.
func (p *Peer) SetChain(chain *Chain) {
	p.chain.Store(chain)
	p.sendStatus()
}

// GetStatus returns the status that the peer announces.
func (p *Peer) GetStatus() *types.Status {
	chain := p.chain.Load()
	status := &types.Status{ClockMs: uint64(time.Now().Add(p.options.ClockOffset).UnixMilli()),
		Head: chain.GetHead().Block.Header, FinalizedHorizon: chain.GetFinalizedHorizon(), IsReady: true}
	if p.options.EditStatus != nil {
		p.options.EditStatus(status)
	}
	return status
}

// sendStatus ignores a failure: without a connection there is nobody to tell.
func (p *Peer) sendStatus() {
	if p.isMuted.Load() {
		return
	}
	_ = p.WriteSession(NewFrame(KindStatus, p.GetStatus()).Encode())
	if unincluded := p.chain.Load().Unincluded; unincluded != nil {
		_ = p.WriteSession(NewFrame(KindCertificate, &unincluded.Certificate).Encode())
	}
}

// Mute ends the peer's statuses, so that it stays connected but is no longer live.
func (p *Peer) Mute() { p.isMuted.Store(true) }

// Unmute resumes the peer's statuses, and sends one at once.
func (p *Peer) Unmute() {
	p.isMuted.Store(false)
	p.sendStatus()
}

// sendStatuses keeps the peer live (NET-STATUS-1).
func (p *Peer) sendStatuses(interval time.Duration) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
			p.sendStatus()
		}
	}
}
