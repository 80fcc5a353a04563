package pool

import (
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// LoadPassed selects for the next plan of a halted node some held transfers that head has passed and finalized
// has not, because head may be orphaned (FORWARD-3 step 6). Each call continues after the previous one, and wraps around.
func (p *Pool) LoadPassed(head, finalized *state.State) error {
	limit, recordCount := max(1, p.blockLimit-min(p.count, p.blockLimit/2)), 0
	query, highestNonces := &StatusQuery{pool: p, finalized: map[uint64]sequence{}}, map[uint64]uint64{}
	var selected []types.TransferRecord
	err := p.log.Scan(func(record *heldlog.Record) {
		senderNonce := record.GetTransfer().GetSenderNonce()
		if !IsUsed(head, senderNonce) || IsUsed(finalized, senderNonce) {
			return
		}
		account := getSequence(finalized.GetAccount(senderNonce.Sender))
		if record.IsVerified() && !record.IsVerifiedUnder(&account.key) && !record.IsVerifiedUnder(head.GetAccount(senderNonce.Sender).GetKey()) {
			return
		}
		recordCount++
		if recordCount > p.passedCursor && len(selected) < limit {
			selected = append(selected, *record.GetTransfer())
			query.finalized[senderNonce.Sender], highestNonces[senderNonce.Sender] = account, max(highestNonces[senderNonce.Sender], senderNonce.Nonce)
		}
	})
	if err != nil {
		return err
	}
	p.passedCursor += len(selected)
	// After a full selection the next one is empty, which leaves even a block of one transfer to the queues.
	if len(selected) < limit {
		p.passedCursor = 0
	}
	superseded, err := query.findSuperseded(highestNonces)
	p.passed = nil
	for index := range selected {
		if transfer := &selected[index]; len(superseded) == 0 || !superseded[types.NewTransferID(transfer, transfer.ComputeHash())] {
			p.passed = append(p.passed, transfer[:]...)
		}
	}
	return err
}

// DropPassed ends the effect of LoadPassed.
func (p *Pool) DropPassed() { p.passed, p.passedCursor = nil, 0 }

// CountForwardable returns the number of transfers from which a plan is made.
func (p *Pool) CountForwardable() int { return p.count + p.passed.Len() }
