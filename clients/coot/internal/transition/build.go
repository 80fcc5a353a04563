package transition

import (
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Candidates is what a block may include, in order of preference.
type Candidates struct {
	// Body has everything but transfers and results. Its certificates are alternatives for the first.
	Body types.BlockBody
	// Attendance may be nil.
	Attendance *types.Certificate
	// Transfers must have been verified under the parent state's keys. BuildBlock does not modify them.
	Transfers []types.HashedTransfers
}

// BuildBlock returns an unsigned block and its post-state. It takes the valid candidates up to the limits, so that an invalid one never
// costs the block (FC-BUILD-3).
func (p *Processor) BuildBlock(
	parent *types.BlockHeader, parentState *state.State, position types.Position, candidates *Candidates,
) (*types.Block, *state.State) {
	parentRoot, schedule := types.ComputeRoot(parent), parentState.GetSchedule(p.Network)
	current := p.startExecution(parentState.Edit(), parentRoot, position, false)
	current.appliesPolicy = true
	var manifest types.BlockManifest
	header, body := &manifest.Block.Header, &manifest.Block.Body
	body.Certificates = current.selectCertificates(candidates)
	var items types.BlockBody
	if current.isFirst {
		items = candidates.Body
	}
	body.BlockEvidence = selectValid(items.BlockEvidence, types.MaxEvidence, current.applyBlockEvidence)
	body.VoteEvidence = selectValid(items.VoteEvidence, types.MaxEvidence, current.applyVoteEvidence)
	transfers, hashes, results := current.selectValidTransfers(candidates.Transfers, max(0, schedule.GetTransferLimit(position)))
	current.countTransfers(len(results))
	body.Results, manifest.TransferCount = results, uint64(len(results))
	body.Operations = selectValid(items.Operations, types.MaxOperations, current.applyOperation)
	current.removeConvicted()
	post := current.Commit()

	encodedBody := manifest.AllocateBody()
	encodedTransfers := types.SliceTransfers(encodedBody)[:0]
	for _, signed := range transfers {
		encodedTransfers = signed.AppendTo(encodedTransfers)
	}
	manifest.PartRoots = types.ComputePartRoots(types.ViewTransfers(encodedTransfers), hashes)
	*header = types.BlockHeader{
		Position: position, Proposer: schedule.GetChildProposer(parent, position), ParentRoot: parentRoot, BodyRoot: manifest.ComputeBodyRoot(),
	}
	post.FillHeader(header)
	header.StateRoot = p.ComputeStateRoot(post)
	return manifest.AssembleBlock(encodedBody, hashes), post
}

// selectCertificates applies the first valid certificate, with the attendance certificate if that is valid and adds a signer (GRID-PROPOSER-2).
func (e *execution) selectCertificates(candidates *Candidates) []types.Certificate {
	for _, certificate := range candidates.Body.Certificates {
		signers, err := e.verifyCertificate(&certificate)
		if err != nil {
			continue
		}
		selected := []types.Certificate{certificate}
		if candidates.Attendance != nil && e.isFirst {
			attendees, err := e.verifyAttendance(candidates.Attendance, certificate.Data.GetPosition())
			if err == nil && !signers.Contains(attendees) {
				signers.SetAll(attendees)
				selected = append(selected, *candidates.Attendance)
			}
		}
		e.justifyBlock(&certificate, signers)
		return selected
	}
	return nil
}

func (e *execution) selectValidTransfers(
	candidates []types.HashedTransfers, limit int,
) (transfers []*types.SignedTransfer, hashes []types.Root, results []byte) {
	candidateCount := 0
	for _, batch := range candidates {
		candidateCount += len(batch.Transfers)
	}
	limit = min(candidateCount, limit)
	transfers, hashes, results = make([]*types.SignedTransfer, 0, limit), make([]types.Root, 0, limit), make([]byte, 0, limit)
	for _, batch := range candidates {
		for index := 0; index < len(batch.Transfers) && len(results) < limit; index++ {
			signed := &batch.Transfers[index]
			_, result, err := e.applyTransfer(&signed.Transfer, &batch.Hashes[index])
			if err == nil {
				transfers, hashes, results = append(transfers, signed), append(hashes, batch.Hashes[index]), append(results, result)
			}
		}
	}
	return transfers, hashes, results
}

func selectValid[T any](candidates []T, limit int, apply func(*T) error) (selected []T) {
	for index := range candidates {
		if len(selected) < limit && apply(&candidates[index]) == nil {
			selected = append(selected, candidates[index])
		}
	}
	return selected
}
