package pool

import (
	"crypto/sha256"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// maxVerifiedParts covers two of the largest blocks.
const maxVerifiedParts = 2 * types.MaxTransfers / types.PartTransfers

// computePartDigest identifies a part's signatures together with the keys under which they are checked.
func computePartDigest(partRoot types.Root, checks []verify.TransferCheck) (digest [sha256.Size]byte) {
	merkle.PrepareHashing()
	hasher := sha256.New()
	hasher.Write(partRoot[:])
	for _, check := range checks {
		hasher.Write(check.Key[:])
	}
	return [sha256.Size]byte(hasher.Sum(nil))
}

// VerifyPreviewParts verifies the signatures of parts under the head's keys, so that the import of their block need not (PART-PREVIEW-4).
func (p *Pool) VerifyPreviewParts(parts []broadcast.PreviewPart) {
	p.partsMutex.Lock()
	defer p.partsMutex.Unlock()
	accounts := &p.chain.GetView().HeadState.Accounts
	var digests [][sha256.Size]byte
	remaining := make([]verify.TransferCheck, 0, len(parts)*types.PartTransfers)
	for _, part := range parts {
		checks := remaining[len(remaining):]
		for index := range part.Transfers {
			signed := &part.Transfers[index]
			sender := accounts.Get(signed.Transfer.GetSender())
			if sender == nil {
				return
			}
			checks = append(checks, verify.TransferCheck{Key: &sender.PublicKey, Hash: &part.Hashes[index], Signature: &signed.Signature})
		}
		digests = append(digests, computePartDigest(part.Root, checks))
		remaining = p.appendUnverified(remaining, part.Transfers, checks)
	}
	if p.batcher.FindInvalid(remaining, true) != nil {
		return
	}
	for _, digest := range digests {
		p.verifiedParts.Add(digest, struct{}{})
	}
}

// DropVerified is transition.Processor.DropVerified: a signature that the pool has verified under the same key is not verified again.
func (p *Pool) DropVerified(block *types.Block, checks []verify.TransferCheck) []verify.TransferCheck {
	// A running batch probably has this block's signatures, so waiting for it is faster than verifying them beside it.
	if len(block.PartRoots) > 1 && !p.isScanningLog.Load() {
		waitForUnlock(&p.partsMutex)
		if p.IsStreaming() {
			waitForUnlock(&p.verificationMutex)
		}
	}
	remaining := checks[:0]
	for index, partRoot := range block.PartRoots {
		start, end := types.GetPartRange(len(checks), index)
		if p.verifiedParts.Len() == 0 || !p.verifiedParts.Contains(computePartDigest(partRoot, checks[start:end])) {
			remaining = p.appendUnverified(remaining, block.Body.Transfers[start:end], checks[start:end])
		}
	}
	return remaining
}

// appendUnverified appends the checks of those transfers that are neither queued nor candidates. remaining may overlap checks.
// During a scan of the log it appends all, because verifying takes less time than waiting.
func (p *Pool) appendUnverified(remaining []verify.TransferCheck, transfers []types.SignedTransfer, checks []verify.TransferCheck) []verify.TransferCheck {
	if p.isScanningLog.Load() {
		return append(remaining, checks...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, check := range checks {
		if !p.hasVerified(&transfers[index], check.Key) {
			remaining = append(remaining, check)
		}
	}
	return remaining
}

func (p *Pool) hasVerified(signed *types.SignedTransfer, key *types.EdKey) bool {
	sender := signed.Transfer.GetSender()
	return p.candidates.lists[sender].hasVerified(signed, key) || p.queues.lists[sender].hasVerified(signed, key)
}

func waitForUnlock(mutex *sync.Mutex) {
	mutex.Lock()
	defer mutex.Unlock()
}
