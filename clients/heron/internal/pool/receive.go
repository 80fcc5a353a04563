package pool

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// minVerifiedBatch forwarded transfers are verified together. Nodes forward a few at a time, and
// one signature alone costs five times as much. A proposal verifies the rest, in about 3 ms.
const minVerifiedBatch = 256

// minUnpacedBatch replaces it if a slot has several segments. Fewer transfers then wait at most timing.BatchInterval.
const minUnpacedBatch = 1024

// forwardedBatch is a batch that waits for verification.
type forwardedBatch struct {
	quotaKey
	transfers []types.SignedTransfer
}

// ReceiveBatch implements FORWARD-4 for a batch from a node of member. It keeps batch.Transfers.
func (p *Pool) ReceiveBatch(member uint64, batch *wire.TransferBatch) {
	if firstSlot := p.chain.GetCurrentSlot(); batch.Slot < firstSlot || batch.Slot > firstSlot+2 || len(batch.Transfers) == 0 {
		return
	}
	p.receiving.Lock()
	defer p.receiving.Unlock()
	if len(p.received) == 0 {
		p.firstReceivedAt = p.chain.Clock.Monotonic()
	}
	p.received = append(p.received, forwardedBatch{quotaKey{member, batch.Slot}, batch.Transfers})
	p.receivedCount += len(batch.Transfers)
	switch isPaced := p.chain.GetSegmentLimit() > 1; {
	case p.receivedCount >= minUnpacedBatch || !isPaced && p.receivedCount >= minVerifiedBatch:
		p.isVerifyingMany.Store(true)
		defer p.isVerifyingMany.Store(false)
		// A sender that was behind has sent what the running import is verifying and will include.
		p.chain.WaitForImport()
		p.verifyReceived()
	case isPaced && p.getVerificationWait() <= 0:
		p.verifyReceived()
	case isPaced && len(p.received) == 1:
		p.Hooks.OnBatchWaiting()
	}
}

// getVerificationWait implements step 5 of SEGMENT-FORWARD-1. A node that is not proposing gets most transfers in a
// segment first, whose import verifies them in one batch. The caller holds p.receiving.
func (p *Pool) getVerificationWait() time.Duration {
	dueAt := p.nextVerificationAt
	if !p.Hooks.IsProposing() {
		dueAt = p.firstReceivedAt + p.chain.GetSegmentInterval()/2
	}
	return dueAt - p.chain.Clock.Monotonic()
}

// VerifyDueBatches follows Hooks.OnBatchWaiting. It returns the time until it is due again, or 0.
func (p *Pool) VerifyDueBatches() time.Duration {
	p.receiving.Lock()
	defer p.receiving.Unlock()
	if len(p.received) == 0 || p.chain.GetSegmentLimit() == 1 {
		return 0
	}
	if wait := p.getVerificationWait(); wait > 0 {
		return wait
	}
	p.verifyReceived()
	return 0
}

// verifyReceived turns the waiting batches into candidates. The caller holds p.receiving.
func (p *Pool) verifyReceived() {
	if len(p.received) == 0 {
		return
	}
	p.nextVerificationAt = p.chain.Clock.Monotonic() + timing.BatchInterval
	defer p.Hooks.OnCandidates()
	var verifiedState *state.State
	var unverified []int
	var fresh []types.SignedTransfer
	arrivals := make([]arrival, 0, p.receivedCount)
	p.runLocked(func(*chain.View) {
		verifiedState = p.getIncludedState()
		for _, batch := range p.received {
			usage := p.candidates.getUsage(batch.quotaKey)
			for index := range batch.transfers {
				transfer := &batch.transfers[index]
				if account := verifiedState.GetAccount(transfer.Transfer.GetSender()); account != nil &&
					p.candidates.admitTransfer(&transfer.Transfer, account, batch.slot, usage) {
					arrivals = append(arrivals, arrival{transfer, account.Member, batch.slot, usage})
				}
			}
		}
		arrivals = p.candidates.trimArrivals(arrivals, len(verifiedState.Core.Members))
		fresh = make([]types.SignedTransfer, len(arrivals))
		for index, a := range arrivals {
			fresh[index] = *a.transfer
			if !p.isVerified(a.transfer, verifiedState.Accounts.GetKey(int(a.transfer.Transfer.GetSender()))) {
				unverified = append(unverified, index)
			}
		}
	})
	p.received, p.receivedCount = nil, 0
	hashes := types.HashTransfers(fresh)
	invalid := p.chain.Rules.FindInvalidTransfers(verifiedState, fresh, hashes, unverified)
	bySender := map[uint64][]candidate{}
	for index := range fresh {
		if _, isInvalid := slices.BinarySearch(invalid, index); !isInvalid {
			sender := fresh[index].Transfer.GetSender()
			bySender[sender] = append(bySender[sender], candidate{entry{fresh[index], hashes[index]}, arrivals[index].slot})
		}
	}
	p.runLocked(func(view *chain.View) {
		for _, index := range invalid {
			arrivals[index].usage.invalidCount++
		}
		for sender, added := range bySender {
			if account := view.HeadState.GetAccount(sender); account != nil && account.PublicKey == verifiedState.GetAccount(sender).PublicKey {
				p.candidates.addCandidates(added, account)
			}
		}
		p.candidates.dropExcess(len(view.HeadState.Core.Members))
	})
}
