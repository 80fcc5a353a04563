package pool

import (
	"cmp"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// minVerificationBatch candidates are verified together, unless a block is built first. Nodes forward at most
	// 256 transfers at a time, and a signature in such a batch costs about half as much again as one in a batch of this size.
	minVerificationBatch = 1024
	// A batch is processed in parts of at most maxPartLength transfers. Forwarded parts of minSerialPartLength
	// or more run one at a time, so that their working memory does not grow with the number of forwarding nodes.
	maxPartLength       = 2048
	minSerialPartLength = 512
	// maxCompetingCandidates share one sender and nonce.
	maxCompetingCandidates = 4
	// maxInvalidSignatures end a member's quota for a slot.
	maxInvalidSignatures = 256
)

type quotaKey struct {
	member, slot uint64
}

// quota counts what one member's nodes have forwarded for one slot.
type quota struct{ admittedCount, invalidCount int }

// getCandidateLimit is the least that FORWARD-4 allows. Under a backlog every node sends a full block's worth,
// and verifying more in the slot before a proposal would delay the parent's import.
func (p *Pool) getCandidateLimit() int { return max(3*p.queues.blockLength, 4096) }

// AddCandidates verifies and keeps a batch that a member's node has forwarded (FORWARD-4).
func (p *Pool) AddCandidates(member uint64, batch *types.TransferBatch) {
	clockSlot := p.chain.Network.GetNonNegativeSlot(p.clock.Now())
	if batch.Slot >= clockSlot && batch.Slot <= clockSlot+2 {
		for part := range slices.Chunk(batch.Transfers, maxPartLength) {
			p.addCandidatePart(quotaKey{member, batch.Slot}, part)
		}
	}
}

func (p *Pool) addCandidatePart(origin quotaKey, transfers []types.SignedTransfer) {
	if len(transfers) >= minSerialPartLength {
		p.admissionMutex.Lock()
		defer p.admissionMutex.Unlock()
	}
	hashes := types.HashTransfers(transfers)
	p.withLock(func() { p.admitCandidates(origin, transfers, hashes) })
	if !p.IsStreaming() {
		p.verifyCandidates(minVerificationBatch)
	} else if !p.verifyAfterImport(streamBatchLength) {
		p.CandidateSignal.Notify()
	}
}

// admitCandidates adds to unverified the transfers that are worth a verification.
func (p *Pool) admitCandidates(origin quotaKey, transfers []types.SignedTransfer, hashes []types.Root) {
	counts, used := p.candidates.memberCounts, p.quotas[origin]
	highestCount, now := slices.Max(counts[:]), p.clock.Elapsed()
	p.unverified = slices.Grow(p.unverified, len(transfers))
	for index := range transfers {
		transfer := &transfers[index].Transfer
		account := p.view.HeadState.Accounts.Get(transfer.GetSender())
		if account == nil || transfer.Nonce < account.Nonce || p.renewCandidate(transfer, hashes[index], origin.slot) {
			continue
		}
		if used.admittedCount >= 2*p.queues.blockLength || used.invalidCount >= maxInvalidSignatures {
			continue
		}
		if counts[account.Member] >= highestCount && p.candidates.totalCount+len(p.unverified) >= p.getCandidateLimit() {
			continue // It would be evicted at once.
		}
		counts[account.Member]++
		used.admittedCount++
		p.unverified = append(p.unverified, submission{LogEntry: LogEntry{Signed: transfers[index], Hash: hashes[index]}, origin: origin, receivedAt: now})
	}
	p.quotas[origin] = used
}

// VerifyCandidates returns once every forwarded transfer that the node has received is verified.
func (p *Pool) VerifyCandidates() { p.verifyCandidates(1) }

func (p *Pool) countUnverified() int {
	defer p.lockAndFollowHead()()
	return len(p.unverified)
}

// verifyCandidates verifies and keeps the unverified candidates, if there are at least minCount.
// With a minCount of 1 it also waits for a running batch, so that a build has everything that the node has received.
func (p *Pool) verifyCandidates(minCount int) (hasVerified bool) {
	if minCount > 1 && p.countUnverified() < minCount {
		return false
	}
	p.verificationMutex.Lock()
	defer p.verificationMutex.Unlock()
	var batch []submission
	p.withLock(func() {
		if len(p.unverified) >= minCount {
			batch, p.unverified = p.unverified, nil
		}
	})
	if len(batch) == 0 {
		return false
	}
	defer p.HandleVerified()
	p.verifyWithoutLock(batch, true)
	sorted := make([]*submission, 0, len(batch))
	for index := range batch {
		if batch[index].isValid {
			sorted = append(sorted, &batch[index])
		}
	}
	slices.SortFunc(sorted, func(left, right *submission) int {
		return cmp.Or(cmp.Compare(left.Signed.Transfer.GetSender(), right.Signed.Transfer.GetSender()),
			cmp.Compare(left.Signed.Transfer.Nonce, right.Signed.Transfer.Nonce))
	})
	defer p.lockAndFollowHead()()
	for index := range batch {
		if failed := &batch[index]; !failed.isValid && failed.checkedKey != nil {
			used := p.quotas[failed.origin]
			used.invalidCount++
			p.quotas[failed.origin] = used
		}
	}
	for len(sorted) > 0 {
		count := 1
		for count < len(sorted) && sorted[count].Signed.Transfer.GetSender() == sorted[0].Signed.Transfer.GetSender() {
			count++
		}
		p.mergeCandidates(sorted[0].Signed.Transfer.GetSender(), sorted[:count])
		sorted = sorted[count:]
	}
	p.evictCandidates()
	if p.unverified == nil {
		p.unverified = batch[:0]
	}
	return true
}

// mergeCandidates merges one sender's verified transfers, which are in nonce order, into its list in one pass.
func (p *Pool) mergeCandidates(sender uint64, verified []*submission) {
	account := p.view.HeadState.Accounts.Get(sender)
	if account == nil {
		return
	}
	list := p.candidates.ensureList(sender, account)
	start := list.findNonce(verified[0].Signed.Transfer.Nonce)
	later, merged := slices.Clone(list.items[start:]), senderList{items: slices.Grow(list.items[:start], len(verified))}
	for _, current := range verified {
		nonce := current.Signed.Transfer.Nonce
		for ; len(later) > 0 && later[0].Transfer.Nonce <= nonce; later = later[1:] {
			merged.items = append(merged.items, later[0])
		}
		if existing := merged.findHash(nonce, current.Hash); existing != nil {
			existing.targetSlot = max(existing.targetSlot, current.origin.slot)
		} else if *current.checkedKey == list.key && nonce >= account.Nonce && len(merged.items)-merged.findNonce(nonce) < maxCompetingCandidates {
			merged.items = append(merged.items, item{current.Signed, current.Hash, forwardingMark{targetSlot: current.origin.slot}})
		}
	}
	p.candidates.setItems(sender, list, append(merged.items, later...))
}

// renewCandidate reports whether the transfer is a candidate already, and then raises its slot.
func (p *Pool) renewCandidate(transfer *types.Transfer, hash types.Root, slot uint64) bool {
	existing := p.candidates.lists[transfer.GetSender()].findHash(transfer.Nonce, hash)
	if existing != nil {
		existing.targetSlot = max(existing.targetSlot, slot)
	}
	return existing != nil
}

// evictCandidates drops the highest nonces of the members that have the most.
func (p *Pool) evictCandidates() {
	targets := p.candidates.memberCounts
	for range p.candidates.totalCount - p.getCandidateLimit() {
		targets[slices.Index(targets[:], slices.Max(targets[:]))]--
	}
	for targets != p.candidates.memberCounts {
		counts := p.candidates.memberCounts
		for sender, list := range p.candidates.lists {
			// Each list gives up its share of the member's excess, rounded up.
			if excess := p.candidates.memberCounts[list.member] - targets[list.member]; excess > 0 {
				share := (counts[list.member]-targets[list.member])*len(list.items)/counts[list.member] + 1
				p.candidates.setItems(sender, list, list.items[:len(list.items)-min(share, excess, len(list.items))])
			}
		}
	}
}

func (p *Pool) expireCandidates() {
	clockSlot := p.chain.Network.GetNonNegativeSlot(p.clock.Now())
	isObsolete := func(slot uint64) bool { return clockSlot > slot+1 || slot > clockSlot+2 }
	maps.DeleteFunc(p.quotas, func(key quotaKey, _ quota) bool { return isObsolete(key.slot) })
	p.unverified = slices.DeleteFunc(p.unverified, func(current submission) bool {
		return isObsolete(current.origin.slot) || isPassed(p.view.HeadState, current.Signed.Transfer.GetSender(), current.Signed.Transfer.Nonce)
	})
	if len(p.unverified) == 0 {
		p.unverified = nil // Only a proposer's node needs the buffer.
	}
	for sender, list := range p.candidates.lists {
		var remaining []item
		if account := p.view.HeadState.Accounts.Get(sender); account != nil && account.PublicKey == list.key && account.Member == list.member {
			remaining = slices.DeleteFunc(list.items[list.findNonce(account.Nonce):], func(current item) bool { return isObsolete(current.targetSlot) })
		}
		p.candidates.setItems(sender, list, remaining)
	}
}
