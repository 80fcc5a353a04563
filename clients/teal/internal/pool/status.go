package pool

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Status is a row of STATUS-1 other than an error.
type Status int

// The statuses. With StatusFinal the inclusion has the result.
const (
	StatusPending Status = iota
	StatusStale
	StatusIncluded
	StatusFinal
	StatusSuperseded
)

// Answer is the status of one transfer or, if Err is not nil, its item error.
type Answer struct {
	ID        types.TransferID
	Err       error
	Status    Status
	Inclusion *history.Inclusion
	// ExpectedNonce accompanies the code nonce_gap.
	ExpectedNonce uint64
}

// Chain is the chain as of one moment.
type Chain struct {
	Head, Finalized *state.State
	// Inclusions has what history.Reader.FindTransfers returned for ListUsedPositions.
	Inclusions map[types.Position]*history.Inclusion
}

// ListUsedPositions returns the positions among ids that the head's chain has used.
func ListUsedPositions(head *state.State, ids []types.TransferID) (positions []types.Position) {
	for index := range ids {
		if position := ids[index].GetPosition(); position.Nonce < getSequence(head.GetAccount(position.Sender)).nonce {
			positions = append(positions, position)
		}
	}
	return positions
}

func (c *Chain) isFinalized(position types.Position) bool {
	return position.Nonce < getSequence(c.Finalized.GetAccount(position.Sender)).nonce
}

// answerFinalized implements the rows of STATUS-1 for a nonce below the finalized account's.
func (c *Chain) answerFinalized(id types.TransferID) Answer {
	position := id.GetPosition()
	inclusion := c.Inclusions[position]
	if inclusion == nil {
		return Answer{ID: id, Err: types.Reject("STATUS-1", "history_unavailable", "this node lacks the block that used nonce=%d of sender=%d", position.Nonce, position.Sender)}
	}
	if inclusion.Hash != id.GetHash() {
		return Answer{ID: id, Status: StatusSuperseded}
	}
	return Answer{ID: id, Status: StatusFinal, Inclusion: inclusion}
}

// GetStatuses implements STATUS-1. notReady is nil while the node is ready, and otherwise the item
// error of that row. The returned error is fatal.
func (p *Pool) GetStatuses(current *Chain, ids []types.TransferID, notReady error) ([]Answer, error) {
	answers := make([]Answer, len(ids))
	var unresolved []*Answer
	for index, id := range ids {
		answer, position := &answers[index], id.GetPosition()
		answer.ID = id
		inclusion := current.Inclusions[position]
		switch {
		case current.isFinalized(position):
			*answer = current.answerFinalized(id)
		case inclusion != nil && inclusion.Hash == id.GetHash():
			answer.Status, answer.Inclusion = StatusIncluded, inclusion
		case !p.isQueued(position, id.GetHash()):
			answer.Err = types.Reject("STATUS-1", "transfer_not_found", "this node neither holds the transfer nor has it in the head's chain")
			unresolved = append(unresolved, answer)
		}
	}
	if err := p.answerFromLog(current, unresolved); err != nil {
		return nil, err
	}
	for index := range answers {
		if answer := &answers[index]; notReady != nil && answer.Status != StatusSuperseded && !current.isFinalized(answer.ID.GetPosition()) {
			*answer = Answer{ID: answer.ID, Err: notReady}
		}
	}
	return answers, nil
}

// findHeld returns the log's records for each of ids that it has.
func (p *Pool) findHeld(ids []types.TransferID) (map[types.TransferID][]heldlog.Record, error) {
	positions, held := map[types.Position]bool{}, map[types.TransferID][]heldlog.Record{}
	for index := range ids {
		positions[ids[index].GetPosition()] = true
	}
	if len(ids) == 0 {
		return held, nil
	}
	return held, p.log.Find(positions, func(record *heldlog.Record) {
		id := types.NewTransferID(record.GetTransfer(), record.GetTransfer().ComputeHash())
		held[id] = append(held[id], *record)
	})
}

// answerFromLog answers for the transfers that are held but not queued. Their marks of HOLD-3 and
// HOLD-4 follow from the log and the two states, so none is stored.
func (p *Pool) answerFromLog(current *Chain, answers []*Answer) error {
	ids := make([]types.TransferID, len(answers))
	for index, answer := range answers {
		ids[index] = answer.ID
	}
	held, err := p.findHeld(ids)
	if err != nil {
		return err
	}
	answers = slices.DeleteFunc(answers, func(answer *Answer) bool { return held[answer.ID] == nil })
	superseded, err := p.findSuperseded(current.Finalized, answers)
	if err != nil {
		return fmt.Errorf("find superseded transfers: %w", err)
	}
	for _, answer := range answers {
		answer.Err = nil
		if superseded[answer.ID] {
			answer.Status = StatusSuperseded
		} else if current.Head.GetAccount(answer.ID.GetPosition().Sender) != nil && len(verifyRecords(p.network, current.Head, held[answer.ID]).listValid()) == 0 {
			answer.Status = StatusStale
		}
	}
	return nil
}

// findSuperseded implements HOLD-3 for the senders of answers: a held transfer is superseded if its
// held predecessors lead to the finalized nonce with another previous_hash.
func (p *Pool) findSuperseded(finalized *state.State, answers []*Answer) (map[types.TransferID]bool, error) {
	if len(answers) == 0 {
		return nil, nil
	}
	highestNonces := map[uint64]uint64{}
	for _, answer := range answers {
		position := answer.ID.GetPosition()
		highestNonces[position.Sender] = max(highestNonces[position.Sender], position.Nonce)
	}
	superseded, successors := map[types.TransferID]bool{}, map[link][]types.TransferID{}
	var found []types.TransferID
	err := p.log.Scan(func(record *heldlog.Record) {
		transfer := record.GetTransfer()
		highest, isRelevant := highestNonces[transfer.GetSender()]
		account := finalized.GetAccount(transfer.GetSender())
		if !isRelevant || account == nil || transfer.GetNonce() < account.GetNonce() || transfer.GetNonce() > highest {
			return
		}
		if id := types.NewTransferID(transfer, transfer.ComputeHash()); transfer.GetNonce() > account.GetNonce() {
			successors[getLink(transfer)] = append(successors[getLink(transfer)], id)
		} else if transfer.GetPreviousHash() != account.GetPreviousHash() {
			found = append(found, id)
		}
	})
	for ; len(found) > 0; found = found[1:] {
		next := getSuccessorLink(found[0].GetPosition(), found[0].GetHash())
		superseded[found[0]], found = true, append(found, successors[next]...)
		delete(successors, next)
	}
	return superseded, err
}
