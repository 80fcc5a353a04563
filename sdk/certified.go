package sdk

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

// maxCertifiedBlocks bounds the memory of a certifiedChain, to about 60 MiB with 2,000 transfers in each block.
const maxCertifiedBlocks = 128

// certifiedChain has the blocks that an own node knows to be certified and not to be finalized, oldest first. A quorum may
// have voted to finalize them, and their proof may exist only on the other side of a partition. It is immutable.
type certifiedChain []certifiedBlock

type certifiedBlock struct {
	BlockID
	transfersByUETR     map[UETR][]types.Transfer
	senders, recipients map[uint64]bool
	operationKinds      []uint8
	hasEvidence         bool
}

// HasCertifiedBlocks reports whether a block after coverage may have been finalized at its RequestTime, although
// CheckAbsence or IsCurrent has accepted it. That is so in a stall that began between a block's certificate and its proof.
func (p *Pool) HasCertifiedBlocks(coverage Coverage) bool {
	return len(p.getCertifiedChain(coverage)) > 0
}

// ListCertifiedTransfers returns the transfers with uetr in the blocks of HasCertifiedBlocks.
// While one of them matches a search, its result is ErrInconclusive.
func (p *Pool) ListCertifiedTransfers(coverage Coverage, uetr UETR) (transfers []types.Transfer) {
	for _, block := range p.getCertifiedChain(coverage) {
		transfers = append(transfers, block.transfersByUETR[uetr]...)
	}
	return transfers
}

func (p *Pool) getCertifiedChain(coverage Coverage) certifiedChain {
	confirmed := p.sampler.confirmed.Load()
	if confirmed == nil || p.isProvedCurrent(coverage.FinalizedSlot, coverage.RequestTime) {
		return nil
	}
	chain := confirmed.certified
	for len(chain) > 0 && chain[0].Slot <= coverage.FinalizedSlot {
		chain = chain[1:]
	}
	return chain
}

// readCertifiedChain downloads only the blocks that the previous call, even a failed one, has not. It needs the sampler's semaphore.
func (p *Pool) readCertifiedChain(ctx context.Context, client *Client, finalizedSlot uint64) (chain certifiedChain, err error) {
	headerContext, cancel := context.WithTimeout(ctx, 3*p.getProbeTimeout()) // It has up to three requests.
	defer cancel()
	ids, err := p.listCertifiedBlocks(headerContext, client, finalizedSlot)
	if err != nil {
		return nil, err
	}
	previous := p.sampler.certifiedBlocks
	p.sampler.certifiedBlocks = map[BlockID]certifiedBlock{}
	var missingIDs []BlockID
	for _, id := range ids {
		if block, exists := previous[id]; exists {
			p.sampler.certifiedBlocks[id] = block
		} else {
			missingIDs = append(missingIDs, id)
		}
	}
	for block, err := range p.options.Verifier.ReadBlocks(ctx, client, missingIDs) {
		if err != nil {
			return nil, err
		}
		p.sampler.certifiedBlocks[block.BlockID] = newCertifiedBlock(block)
	}
	for _, id := range ids {
		chain = append(chain, p.sampler.certifiedBlocks[id])
	}
	return chain, nil
}

// listCertifiedBlocks returns the blocks after finalizedSlot that the head's voters can have voted to finalize, oldest first.
func (p *Pool) listCertifiedBlocks(ctx context.Context, client *Client, finalizedSlot uint64) (ids []BlockID, err error) {
	head, err := client.GetHeader(ctx, Head)
	if err != nil || head.Header.JustifiedPosition.Unreviewed() <= finalizedSlot {
		return nil, err
	}
	protocol, err := client.GetProtocol(ctx)
	if err != nil {
		return nil, err
	}
	lastSlot := head.Header.JustifiedPosition.Unreviewed()
	if protocol.Version == types.Version1 {
		lastSlot = p.options.Verifier.chain.Config.Boundary(lastSlot)
	}
	headers, err := client.GetHeaders(ctx, finalizedSlot+1, maxCertifiedBlocks+1)
	for _, signed := range headers {
		if signed.Header.Position.Unreviewed() <= lastSlot {
			ids = append(ids, newBlockID(signed.Header))
		}
	}
	if len(ids) > maxCertifiedBlocks {
		return nil, fmt.Errorf("justified_slot=%d, expected at most %d blocks after finalized slot=%d; wait for finality", lastSlot, maxCertifiedBlocks, finalizedSlot)
	}
	return ids, err
}

func newCertifiedBlock(block Block) certifiedBlock {
	certified := certifiedBlock{
		BlockID:         block.BlockID,
		transfersByUETR: make(map[UETR][]types.Transfer, len(block.Body.Transfers)),
		senders:         map[uint64]bool{},
		recipients:      map[uint64]bool{},
		hasEvidence:     len(block.Body.BlockEvidence)+len(block.Body.VoteEvidence) > 0,
	}
	for _, signed := range block.Body.Operations {
		certified.operationKinds = append(certified.operationKinds, signed.Operation.Kind)
	}
	for index := range block.Body.Transfers {
		transfer := block.Body.Transfers[index].Transfer
		certified.transfersByUETR[transfer.Reference] = append(certified.transfersByUETR[transfer.Reference], transfer)
		certified.senders[transfer.Sender], certified.recipients[transfer.Recipient] = true, true
	}
	return certified
}
