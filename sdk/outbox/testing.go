package outbox

import (
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// Testing has the options with which a load generator records and tests a network. A bank leaves it zero.
type Testing struct {
	// OnSigned is called before the first submission of each transfer.
	OnSigned func(types.SignedTransfer, types.TransferID)
	// OnExchange is called after each submission and each status query that a node has answered.
	OnExchange func(Exchange)
	// InitialState, unless nil, makes a new outbox follow InitialMember from that finalized state on, instead
	// of reading its history. The outbox would then pay again a UETR that was paid before that state.
	InitialState  *types.State
	InitialMember uint64
	// DisableResubmission never sends an acknowledged transfer again, which shows whether nodes lose any.
	// It is off because a lost node would then lose payments (journal/load-generator.md).
	DisableResubmission bool
	// AllowZeroAmounts admits the transfers of nothing that a trace may have.
	AllowZeroAmounts bool
	// wrapFile, unless nil, lets this package's tests inject disk faults.
	wrapFile func(storage.File) storage.File
}

// Exchange is one request with a node's unproved answers. The three slices have one element for each transfer.
type Exchange struct {
	Client                  *sdk.Client
	IsSubmission            bool
	RequestTime, AnswerTime time.Time
	UETRs                   []UETR
	IDs                     []types.TransferID
	Answers                 []sdk.TransferStatus
}

func (e *environment) reportExchange(exchange Exchange, items []batchItem) {
	if e.options.Testing.OnExchange == nil {
		return
	}
	exchange.AnswerTime, exchange.UETRs, exchange.IDs = time.Now(), make([]UETR, len(items)), make([]types.TransferID, len(items))
	for index, item := range items {
		exchange.UETRs[index], exchange.IDs[index] = item.uetr, item.transfer.id
	}
	e.options.Testing.OnExchange(exchange)
}

func (o *Outbox) applyInitialState() {
	state, member := o.options.Testing.InitialState, o.options.Testing.InitialMember
	if state == nil || o.store.CountMembers() > 0 {
		return
	}
	change := storage.Metadata{Members: []storage.Member{{Index: member, NextOutgoing: state.Core.Position.GetSuccessor()}}}
	for index, account := range state.Accounts {
		if account.Member == member && account.Nonce > 0 {
			change.Accounts = append(change.Accounts, storage.Account{
				Index: uint64(index), FinalizedNonce: account.Nonce, PreviousHash: account.PreviousHash, Position: state.Core.Position,
			})
		}
	}
	o.store.PutMetadata(change)
	o.outgoing.followMember(member)
}
