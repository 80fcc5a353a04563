package pool

import (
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
	// IsFirstSubmission is true if the submission has queued a transfer that the node did not hold.
	IsFirstSubmission bool
}

// Chain is the chain as of one moment.
type Chain struct {
	Head, Finalized *state.State
	// Inclusions has what history.Reader.FindTransfers returned for ListUsedSenderNonces.
	Inclusions map[types.SenderNonce]*history.Inclusion
}

// ListUsedSenderNonces returns the sender nonces among ids that the chain of current has used.
func ListUsedSenderNonces(current *state.State, ids []types.TransferID) []types.SenderNonce {
	senderNonces := make([]types.SenderNonce, 0, len(ids))
	for index := range ids {
		if senderNonce := ids[index].GetSenderNonce(); IsUsed(current, senderNonce) {
			senderNonces = append(senderNonces, senderNonce)
		}
	}
	return senderNonces
}

// answerFinalized looks up a transfer's status for a nonce below the finalized account's (STATUS-1).
func (c *Chain) answerFinalized(id types.TransferID) Answer {
	senderNonce := id.GetSenderNonce()
	inclusion := c.Inclusions[senderNonce]
	if inclusion == nil {
		return Answer{ID: id, Err: types.Reject("STATUS-1", types.CodeHistoryUnavailable, "this node lacks the block that used nonce=%d of sender=%d",
			senderNonce.Nonce, senderNonce.Sender)}
	}
	if inclusion.Hash != id.GetHash() {
		return Answer{ID: id, Status: StatusSuperseded}
	}
	return Answer{ID: id, Status: StatusFinal, Inclusion: inclusion}
}

// StatusQuery is STATUS-1 for some ids. StartStatusQuery answers what memory can, and Finish reads
// the log, which needs no exclusive access to the pool or the states.
type StatusQuery struct {
	pool       *Pool
	answers    []Answer
	notReady   error
	unresolved []*Answer
	// isFinal marks the answers for finalized nonces. head and finalized have the accounts, where
	// they exist, of the unresolved senders.
	isFinal         []bool
	head, finalized map[uint64]sequence
}

// StartStatusQuery begins a query. notReady is nil while the node is ready, and otherwise the item
// error of that row.
func (p *Pool) StartStatusQuery(current *Chain, ids []types.TransferID, notReady error) *StatusQuery {
	q := &StatusQuery{pool: p, answers: make([]Answer, len(ids)), notReady: notReady,
		isFinal: make([]bool, len(ids)), head: map[uint64]sequence{}, finalized: map[uint64]sequence{}}
	for index, id := range ids {
		answer, senderNonce := &q.answers[index], id.GetSenderNonce()
		answer.ID, q.isFinal[index] = id, IsUsed(current.Finalized, senderNonce)
		switch inclusion := current.Inclusions[senderNonce]; {
		case q.isFinal[index]:
			*answer = current.answerFinalized(id)
		case inclusion != nil && inclusion.Hash == id.GetHash():
			answer.Status, answer.Inclusion = StatusIncluded, inclusion
		case !p.isQueued(senderNonce, id.GetHash()):
			answer.Err = types.Reject("STATUS-1", types.CodeTransferNotFound, "this node neither holds the transfer nor has it in the head's chain")
			q.unresolved = append(q.unresolved, answer)
			if account := current.Head.GetAccount(senderNonce.Sender); account != nil {
				q.head[senderNonce.Sender] = getSequence(account)
			}
			if account := current.Finalized.GetAccount(senderNonce.Sender); account != nil {
				q.finalized[senderNonce.Sender] = getSequence(account)
			}
		}
	}
	return q
}

// NeedsLog reports whether the answers depend on the log, which a later finalization may compact.
func (q *StatusQuery) NeedsLog() bool { return len(q.unresolved) > 0 }

// Finish returns the answers. Its error is fatal.
func (q *StatusQuery) Finish() ([]Answer, error) {
	if err := q.answerFromLog(); err != nil {
		return nil, err
	}
	q.RefuseUnfinalized(q.notReady)
	return q.answers, nil
}

// RefuseUnfinalized replaces in place the answers that depend on the head by the item error notReady, unless that is nil.
func (q *StatusQuery) RefuseUnfinalized(notReady error) {
	for index := range q.answers {
		if answer := &q.answers[index]; notReady != nil && answer.Status != StatusSuperseded && !q.isFinal[index] {
			*answer = Answer{ID: answer.ID, Err: notReady}
		}
	}
}

// findHeld returns the log's records for each of ids that it has.
func (p *Pool) findHeld(ids []types.TransferID) (map[types.TransferID][]heldlog.Record, error) {
	senderNonces, held := map[types.SenderNonce]bool{}, map[types.TransferID][]heldlog.Record{}
	for index := range ids {
		senderNonces[ids[index].GetSenderNonce()] = true
	}
	if len(ids) == 0 {
		return held, nil
	}
	return held, p.log.Find(senderNonces, func(record *heldlog.Record) {
		id := types.NewTransferID(record.GetTransfer(), record.GetTransfer().ComputeHash())
		held[id] = append(held[id], *record)
	})
}

// answerFromLog answers for the transfers that are held but not queued. Their marks of HOLD-3 and
// HOLD-4 follow from the log and the two states, so none is stored.
func (q *StatusQuery) answerFromLog() error {
	ids := make([]types.TransferID, len(q.unresolved))
	for index, answer := range q.unresolved {
		ids[index] = answer.ID
	}
	held, err := q.pool.findHeld(ids)
	if err != nil {
		return err
	}
	answers := slices.DeleteFunc(slices.Clone(q.unresolved), func(answer *Answer) bool { return held[answer.ID] == nil })
	highestNonces := map[uint64]uint64{}
	for _, answer := range answers {
		senderNonce := answer.ID.GetSenderNonce()
		highestNonces[senderNonce.Sender] = max(highestNonces[senderNonce.Sender], senderNonce.Nonce)
	}
	superseded, err := q.findSuperseded(highestNonces)
	if err != nil {
		return err
	}
	for _, answer := range answers {
		account, exists := q.head[answer.ID.GetSenderNonce().Sender]
		answer.Err = nil
		if superseded[answer.ID] {
			answer.Status = StatusSuperseded
		} else if exists && !slices.ContainsFunc(held[answer.ID], func(record heldlog.Record) bool {
			return q.pool.verifyRecord(&record, answer.ID.GetHash(), &account.key)
		}) {
			answer.Status = StatusStale
		}
	}
	return nil
}

// findFirstSuperseded returns the held transfers of the senders in highestNonces that have the finalized nonce
// and another previous_hash. The log's filters apply, so the usual case of none costs no scan.
func (q *StatusQuery) findFirstSuperseded(highestNonces map[uint64]uint64) (ids []types.TransferID, err error) {
	senderNonces := map[types.SenderNonce]bool{}
	for sender := range highestNonces {
		if account, exists := q.finalized[sender]; exists {
			senderNonces[types.SenderNonce{Sender: sender, Nonce: account.nonce}] = true
		}
	}
	if len(senderNonces) == 0 {
		return nil, nil
	}
	err = q.pool.log.Find(senderNonces, func(record *heldlog.Record) {
		if transfer := record.GetTransfer(); transfer.GetPreviousHash() != q.finalized[transfer.GetSender()].previousHash {
			ids = append(ids, types.NewTransferID(transfer, transfer.ComputeHash()))
		}
	})
	return ids, err
}

// findSuperseded detects transfers that can never be included, for the senders in highestNonces (HOLD-3): a held transfer is superseded if its
// held predecessors lead to the finalized nonce with another previous_hash.
func (q *StatusQuery) findSuperseded(highestNonces map[uint64]uint64) (map[types.TransferID]bool, error) {
	found, err := q.findFirstSuperseded(highestNonces)
	if len(found) == 0 || err != nil {
		return nil, err
	}
	isRelevant := map[uint64]bool{}
	for _, id := range found {
		isRelevant[id.GetSenderNonce().Sender] = true
	}
	superseded, successors := map[types.TransferID]bool{}, map[predecessorKey][]types.TransferID{}
	err = q.pool.log.Scan(func(record *heldlog.Record) {
		transfer := record.GetTransfer()
		if sender, nonce := transfer.GetSender(), transfer.GetNonce(); isRelevant[sender] && nonce > q.finalized[sender].nonce && nonce <= highestNonces[sender] {
			successors[getPredecessorKey(transfer)] = append(successors[getPredecessorKey(transfer)], types.NewTransferID(transfer, transfer.ComputeHash()))
		}
	})
	for ; len(found) > 0; found = found[1:] {
		next := getSuccessorKey(found[0].GetSenderNonce(), found[0].GetHash())
		superseded[found[0]], found = true, append(found, successors[next]...)
		delete(successors, next)
	}
	return superseded, err
}
