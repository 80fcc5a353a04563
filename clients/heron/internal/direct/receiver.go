package direct

import (
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// forwardingIdleSlots is the limit of DIRECT-2.
	forwardingIdleSlots = 8
	// maxServedBlocks exceeds the blocks that one confirming node can ask for while they are kept.
	maxServedBlocks = 64
)

// serveForwarding reads an inbound forwarding connection, starting with the frame of header.
func (s *Server) serveForwarding(c *connection, header frameHeader) (err error) {
	servedParts := bounded.NewMap[types.Root, ssz.Bitlist](maxServedBlocks)
	for err == nil {
		if header.kind == wire.KindBuilderPartRequest {
			err = s.serveBuilderParts(c, header, servedParts)
		} else {
			err = s.receiveBatch(c, header)
		}
		if err == nil {
			header, err = c.readHeader()
		}
	}
	return err
}

func (s *Server) receiveBatch(c *connection, header frameHeader) error {
	var batch *wire.TransferBatch
	read := func() (err error) {
		batch, err = readMessage[wire.TransferBatch](c, header, wire.KindTransferBatch)
		return err
	}
	handle := func() error {
		s.Core.Pool.ReceiveBatch(c.member, batch)
		return nil
	}
	lease := timing.BatchPermitLease.Get(s.Core.Config)
	if header.length <= smallBatchBytes {
		return s.memberPermits[c.member].runWithPermit(lease, read, handle)
	}
	receiveLarge := func() error { return s.batchPermits.runWithPermit(lease, read, handle) }
	return s.memberPermits[c.member].runWithPermit(lease, receiveLarge, func() error { return nil })
}

// serveBuilderParts gives a confirming node the parts of an unsigned block, each at most once (PART-CONFIRM-1).
func (s *Server) serveBuilderParts(c *connection, header frameHeader, servedParts *bounded.Map[types.Root, ssz.Bitlist]) error {
	request, err := readMessage[wire.PartSet](c, header, wire.KindBuilderPartRequest)
	if err != nil || c.member != s.Identity.Member && !s.Core.Config.IsDevelopment {
		return err
	}
	block := s.Core.Signers.FindBuiltBlock(request.BlockRoot)
	if block == nil || request.Parts.Len() != len(block.GetPartRoots()) {
		return nil
	}
	if !servedParts.Has(block.Root) {
		servedParts.Put(block.Root, ssz.NewBitlist(request.Parts.Len()))
	}
	served, _ := servedParts.Get(block.Root)
	for index := range request.Parts.Indices() {
		if err == nil && !served.Has(index) {
			served.Set(index)
			err = c.runWrite(func() error { return wire.WritePart(c.stream, wire.KindBuilderPart, wire.NewBlockPart(block, index)) })
		}
	}
	return err
}
