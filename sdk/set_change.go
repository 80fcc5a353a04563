package sdk

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxSetChangeHeaders is the highest count of one request for headers.
const maxSetChangeHeaders = 1024

var errSetChangePending = errors.New("a validator set change is pending or not finalized, so an own node cannot tell a stall from a partition; wait for finality, or add a node that is current")

// checkSetChange returns ErrInconclusive if the votes of sample may not overlap every quorum. They exceed a third
// of the active set only (GRID-ABSENT-3), and unreached members may have promoted a pending set (STF-CERT-8).
func (p *Pool) checkSetChange(ctx context.Context, sample FinalitySample, coverage Coverage) error {
	if p.IsCurrent(coverage.FinalizedSlot, coverage.RequestTime) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*p.getProbeTimeout()) // It has up to four requests.
	defer cancel()
	hasChange := false
	record, err := p.options.Verifier.getFinalizedRecord(ctx, sample.evidenceNode)
	if err == nil {
		hasChange, err = p.options.Verifier.hasCertifiedSetChange(ctx, sample.evidenceNode, &record)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: read the validator sets after finalized slot=%d: %s", ErrInconclusive, sample.HighestSlot, err.Error()) // Its code is not that of the request.
	case record.SourceHeader.Slot > sample.HighestSlot: // A set change may have completed since the votes.
		return fmt.Errorf("%w: the nodes had finalized slot=%d, and %w, with slot=%d", ErrInconclusive, sample.HighestSlot, ErrStaleProof, record.SourceHeader.Slot)
	case hasChange:
		return fmt.Errorf("%w: the latest finality proof has slot=%d; %w", ErrInconclusive, sample.HighestSlot, errSetChangePending)
	}
	return nil
}

// hasCertifiedSetChange reports whether the source of record or a later block up to the head's justified_slot may have a
// pending set. A change after justified_slot cannot have been promoted, because the active set must finalize it first.
func (v *Verifier) hasCertifiedSetChange(ctx context.Context, client *Client, record *types.FinalizedRecord) (bool, error) {
	source := record.SourceHeader
	if source.Slot == 0 { // The genesis has an empty record.
		genesis, err := v.getGenesis(ctx)
		if err != nil {
			return false, err
		}
		source.SetsRoot = ssz.HashTreeRoot(&genesis.Core.Sets)
	} else if record.Proof.Data.SetsRoot != source.SetsRoot || len(record.Delta.Removed)+len(record.Delta.Added) > 0 {
		return true, nil
	}
	head, err := client.GetHeader(ctx, Head)
	if err != nil || head.Header.SetsRoot == source.SetsRoot {
		return false, err
	}
	headers, err := client.GetHeaders(ctx, source.Slot+1, maxSetChangeHeaders)
	for _, signed := range headers {
		if signed.Header.Slot > head.Header.JustifiedSlot {
			return false, nil
		}
		if signed.Header.SetsRoot != source.SetsRoot {
			break
		}
	}
	return true, err
}
