package pool

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// Status is how far a transfer has come (STATUS-1).
type Status string

// The values of Status. The last four are final.
const (
	StatusPending  Status = "pending"
	StatusIncluded Status = "included"
	StatusSettled  Status = "settled"
	StatusExpired  Status = "expired"
	StatusRejected Status = "rejected"
	// StatusIgnored decides nothing about the payment.
	StatusIgnored Status = "ignored"
)

// Reason is why a transfer has StatusRejected or StatusIgnored.
type Reason string

// The values of Reason.
const (
	ReasonInsufficientFunds Reason = "insufficient_funds"
	ReasonUnknownRecipient  Reason = "unknown_recipient"
	ReasonInactiveMember    Reason = "inactive_member"
	ReasonSuperseded        Reason = "superseded"
	ReasonBlocked           Reason = "blocked"
	ReasonDuplicate         Reason = "duplicate"
	ReasonUnchecked         Reason = "unchecked"
)

// Answer is a status or an item error (api.md). An item error has no Status.
type Answer struct {
	ID          types.TransferID
	Status      Status
	Reason      Reason
	IsFinalized bool
	// Block is nil unless the status names one.
	Block *chain.Entry
	Index int
	// Error is an item error's code, or stale_key beside a status.
	Error         types.Code
	Message       string
	ExpectedNonce uint64
}

var resultAnswers = [...]struct {
	status Status
	reason Reason
}{
	types.ResultSettled:           {StatusSettled, ""},
	types.ResultExpired:           {StatusExpired, ""},
	types.ResultInsufficientFunds: {StatusRejected, ReasonInsufficientFunds},
	types.ResultUnknownRecipient:  {StatusRejected, ReasonUnknownRecipient},
	types.ResultInactiveMember:    {StatusRejected, ReasonInactiveMember},
	types.ResultDuplicate:         {StatusIgnored, ReasonDuplicate},
	types.ResultUnchecked:         {StatusIgnored, ReasonUnchecked},
	types.ResultBlocked:           {StatusRejected, ReasonBlocked},
}

// NewFinalAnswer returns the status of a transfer in a finalized block.
func NewFinalAnswer(id types.TransferID, result uint8, block *chain.Entry, index int) Answer {
	return Answer{ID: id, Status: resultAnswers[result].status, Reason: resultAnswers[result].reason, IsFinalized: true, Block: block, Index: index}
}

func newSupersededAnswer(id types.TransferID) Answer {
	return Answer{ID: id, Status: StatusRejected, Reason: ReasonSuperseded, IsFinalized: true}
}

func newItemError(id types.TransferID, code types.Code, format string, arguments ...any) Answer {
	return Answer{ID: id, Error: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetStatuses answers each id from the chain, the queues or the log (STATUS-1). notReadyCode is the sync state, or empty for a ready node.
func (p *Pool) GetStatuses(ids []types.TransferID, notReadyCode types.Code) ([]Answer, error) {
	answers, err := p.findStatuses(ids)
	if err != nil {
		return nil, err
	}
	// A submission that is still running may have appended a transfer that is not durable yet (HOLD-1).
	if notReadyCode == "" && slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Status == StatusPending }) {
		p.log.Sync()
	}
	for index, id := range ids {
		switch answer := &answers[index]; {
		case answer.IsFinalized || answer.Error == types.CodeHistoryUnavailable:
		case notReadyCode != "":
			*answer = newItemError(id, notReadyCode, "the node is %s, and the transfer is not finalized on it", notReadyCode)
		case answer.Status == "":
			*answer = Answer{ID: id, Error: types.CodeTransferNotFound, Message: "this node neither holds the transfer nor has it in a block"}
		}
	}
	return answers, nil
}

// findStatuses returns a zero Answer for a transfer that the node does not know.
func (p *Pool) findStatuses(ids []types.TransferID) ([]Answer, error) {
	answers, mayBeOnDisk := make([]Answer, len(ids)), make([]bool, len(ids))
	var view *chain.View
	// A queued transfer is in a volume that the head has not passed. Any other needs the whole log.
	var volumes []uint32
	needsWholeLog := false
	p.withLock(func() {
		view, volumes = p.view, p.log.listUnpassed()
		for index, id := range ids {
			if p.queues.lists[id.Sender].findHash(id.Nonce, id.Hash) != nil {
				answers[index] = Answer{ID: id, Status: StatusPending}
			}
			_, isIrregular := p.irregular[id.Sender]
			rest := p.queues.overflows[id.Sender]
			mayBeOnDisk[index] = isIrregular || rest != nil && id.Nonce < rest.tail.nonce
			needsWholeLog = needsWholeLog || isIrregular
		}
	})

	err := p.lookUpIDs(ids, func(id types.TransferID) bool { return isPassed(view.HeadState, id.Sender, id.Nonce) }, func(index int, found lookup) {
		switch id := ids[index]; {
		case isPassed(view.FinalizedState, id.Sender, id.Nonce):
			answers[index], mayBeOnDisk[index] = found.getFinalAnswer(id), false
		case found.isSame:
			answers[index] = found.getIncludedAnswer(id)
		default:
			mayBeOnDisk[index], needsWholeLog = true, true
		}
	})
	if err != nil {
		return nil, err
	}
	// Equal ids share the answer of the last of them.
	onDisk := map[types.TransferID]*Answer{}
	for index, id := range ids {
		if answers[index].Status == "" && mayBeOnDisk[index] {
			onDisk[id] = &answers[index]
		}
	}
	if len(onDisk) == 0 {
		return answers, nil
	}
	if needsWholeLog {
		p.searchLog(onDisk)
	} else {
		p.searchQueued(volumes, onDisk)
	}
	for index, id := range ids {
		if answer := onDisk[id]; answer != nil {
			answers[index] = *answer
		}
	}
	// The log may have been compacted past view meanwhile.
	finalized := p.chain.GetView().FinalizedState
	isFinalized := func(id types.TransferID) bool { return onDisk[id] != nil && isPassed(finalized, id.Sender, id.Nonce) }
	return answers, p.lookUpIDs(ids, isFinalized, func(index int, found lookup) { answers[index] = found.getFinalAnswer(ids[index]) })
}

// searchQueued sets the answers of regular senders' transfers. Those are queued if they are in the log, so one entry of each is enough.
func (p *Pool) searchQueued(volumes []uint32, answers map[types.TransferID]*Answer) {
	p.searchMutex.Lock()
	defer p.searchMutex.Unlock()
	senders, missingCount := collectSenders(answers), len(answers)
	p.log.scanVolumes(orderFromBothEnds(volumes), func(entry *LogEntry) bool {
		if !senders[entry.Signed.Transfer.GetSender()] {
			return true
		}
		if answer := answers[entry.getID()]; answer != nil && answer.Status == "" {
			*answer = Answer{ID: entry.getID(), Status: StatusPending}
			missingCount--
		}
		return missingCount > 0
	})
}

func collectSenders(answers map[types.TransferID]*Answer) map[uint64]bool {
	senders := map[uint64]bool{}
	for id := range answers {
		senders[id.Sender] = true
	}
	return senders
}

// searchLog sets the answers of the held transfers among ids.
func (p *Pool) searchLog(answers map[types.TransferID]*Answer) {
	p.searchMutex.Lock()
	defer p.searchMutex.Unlock()
	view := p.chain.GetView() // A query that waits for its turn retains no state.
	superseded := newSupersededFilter(view.FinalizedState)
	var checks []verify.TransferCheck
	var checked []*Answer
	senders := collectSenders(answers)
	p.log.scanVolumes(p.log.ListVolumes(), func(entry *LogEntry) bool {
		if !senders[entry.Signed.Transfer.GetSender()] {
			return true
		}
		id := entry.getID()
		isSuperseded, answer := superseded.isSuperseded(entry), answers[id]
		if answer == nil || answer.IsFinalized {
			return true
		}
		if isSuperseded {
			*answer = newSupersededAnswer(id)
			return true
		}
		if answer.Status == "" {
			*answer = Answer{ID: id, Status: StatusPending, Error: types.CodeStaleKey}
		}
		if account := view.HeadState.Accounts.Get(id.Sender); account == nil || entry.isVerifiedBy(account) {
			answer.Error = ""
		} else {
			copied := *entry
			checks = append(checks, copied.makeCheck(&account.PublicKey))
			checked = append(checked, answer)
		}
		return true
	})
	for _, index := range p.chain.Processor.FindRefusedTransfers(checks) {
		checked[index] = nil
	}
	for _, answer := range checked {
		if answer != nil {
			answer.Error = ""
		}
	}
}
