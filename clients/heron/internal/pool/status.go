package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Stage is how far a transfer has come.
type Stage uint8

// The stages of STATUS-1.
const (
	StagePending Stage = iota
	StageIncluded
	StageFinalized
	StageSuperseded
)

// Status answers a submission or a status query. If Err is set, only ID and ExpectedNonce are valid.
type Status struct {
	ID    types.TransferID
	Stage Stage
	// IsStale is the mark of HOLD-4.
	IsStale bool
	// Inclusion is set for StageIncluded and StageFinalized.
	Inclusion *store.Inclusion
	Err       error
	// ExpectedNonce is set with the code nonce_gap.
	ExpectedNonce uint64
}

// lookup reads the head's chain and the held transfers for one batch.
type lookup struct {
	*Pool
	transfers *store.TransferReader
	cursor    *store.HeldCursor
}

func (p *Pool) newLookup() *lookup {
	return &lookup{Pool: p, transfers: p.chain.Store.NewTransferReader()}
}

func (l *lookup) close() {
	l.transfers.Close()
	l.closeCursor()
}

// getCursor returns a cursor that sees every unfinalized held transfer of sender.
func (l *lookup) getCursor(sender uint64) *store.HeldCursor {
	hasCopied := l.indexSenders(sender)
	if hasCopied {
		l.closeCursor()
	}
	return l.openCursor()
}

func (l *lookup) openCursor() *store.HeldCursor {
	if l.cursor == nil {
		l.cursor = l.chain.Store.NewHeldCursor()
	}
	return l.cursor
}

func (l *lookup) findHeld(id types.TransferID) *store.Held {
	if held := l.chain.Store.HeldLog.Find(id); held != nil {
		return held
	}
	if held := l.openCursor().SeekInSender(id); held != nil && held.GetID() == id {
		return held
	}
	return nil
}

// findIncluded returns the head's chain's transfer with id's nonce, if any, and whether it has id's hash.
func (l *lookup) findIncluded(id types.TransferID) (inclusion *store.Inclusion, isSame bool) {
	if account := l.view.HeadState.GetAccount(id.Sender); account != nil && id.Nonce < account.Nonce {
		inclusion = l.transfers.Find(id.Sender, id.Nonce)
	}
	return inclusion, inclusion != nil && ssz.Root(&inclusion.Transfer.Transfer) == id.Hash
}

func isNonceFinalized(view *chain.View, sender, nonce uint64) bool {
	account := view.FinalizedState.GetAccount(sender)
	return account != nil && nonce < account.Nonce
}

// isUnreadable reports whether the head's chain has used id's nonce although findIncluded gave no inclusion.
func (l *lookup) isUnreadable(id types.TransferID, inclusion *store.Inclusion) bool {
	account := l.view.HeadState.GetAccount(id.Sender)
	return inclusion == nil && account != nil && id.Nonce < account.Nonce
}

func newUnavailableStatus(id types.TransferID) Status {
	return Status{ID: id, Err: rule.NewError("STATUS-1", rule.CodeHistoryUnavailable, "this node lacks the block that used nonce=%d of sender=%d",
		id.Nonce, id.Sender)}
}

// getFinalizedStatus implements the first three rows of STATUS-1 for a finalized nonce.
func (l *lookup) getFinalizedStatus(id types.TransferID) Status {
	switch inclusion, isSame := l.findIncluded(id); {
	case inclusion == nil:
		return newUnavailableStatus(id)
	case isSame:
		return Status{ID: id, Stage: StageFinalized, Inclusion: inclusion}
	}
	return Status{ID: id, Stage: StageSuperseded}
}

// GetStatuses implements STATUS-1. notReady is nil for a ready node, and otherwise the error for
// every answer that is not final.
func (p *Pool) GetStatuses(ids []types.TransferID, notReady error) []Status {
	statuses := make([]Status, len(ids))
	p.runLocked(func(*chain.View) {
		l := p.newLookup()
		defer l.close()
		for index, id := range ids {
			statuses[index] = l.getStatus(id, notReady)
		}
	})
	// The submission that queued a transfer may still be waiting for its fsync (HOLD-1).
	if slices.ContainsFunc(statuses, func(status Status) bool { return status.Err == nil && status.Inclusion == nil }) {
		p.chain.Store.HeldLog.Sync()
	}
	return statuses
}

func (l *lookup) getStatus(id types.TransferID, notReady error) Status {
	if l.view.IsPinPending {
		return Status{ID: id, Err: rule.NewError("SYNC-PIN-1", rule.CodeSyncing, "the pinned checkpoint is not established yet")}
	}
	if isNonceFinalized(l.view, id.Sender, id.Nonce) {
		return l.getFinalizedStatus(id)
	}
	status := Status{ID: id, Err: notReady}
	if q := l.queues[id.Sender]; q != nil && q.hasTransfer(id) {
		return status
	}
	if inclusion, isSame := l.findIncluded(id); isSame {
		status.Stage, status.Inclusion = StageIncluded, inclusion
		return status
	} else if notReady == nil && l.isUnreadable(id, inclusion) {
		return newUnavailableStatus(id)
	}
	switch held, account := l.findHeld(id), l.view.HeadState.GetAccount(id.Sender); {
	case held != nil && isSuperseded(held, l.view.FinalizedState.GetAccount(id.Sender)):
		return Status{ID: id, Stage: StageSuperseded}
	case held != nil:
		status.IsStale = account != nil && l.isStale(held, &account.PublicKey)
	case notReady == nil:
		status.Err = rule.NewError("STATUS-1", rule.CodeTransferNotFound, "this node neither holds nor includes this transfer with nonce=%d of sender=%d",
			id.Nonce, id.Sender)
	}
	return status
}

func (l *lookup) closeCursor() {
	if l.cursor != nil {
		l.cursor.Close()
		l.cursor = nil
	}
}
