package testpeer

import (
	"github.com/libp2p/go-libp2p/core/network"
)

// OpenParts opens a stream for frames of KindPart (PART-STREAM-1). It ends with the connection.
func (p *Peer) OpenParts() (network.Stream, error) { return p.openStreamOnAnyConnection(partsProtocol) }

func (p *Peer) readParts(stream network.Stream) {
	defer stream.Close()
	for {
		frame, err := readFrame(stream)
		if err != nil {
			return
		}
		if frame.Kind == KindPart {
			p.recordObservation(func(o *Observations) { err = appendDecoded(&o.Parts, frame) })
		}
		if err != nil {
			p.recordViolation("PART-STREAM-1: undecodable part: %w", err)
		}
	}
}
