package chain

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	maxFailedBlocks = 64
	maxDescendants  = 1024
)

// failedBlock's bytes are in a block file, but it has no stored entry.
type failedBlock struct {
	entry *store.Entry
	cause error
}

// FailureTracker implements FC-DIVERGE-1. Both maps lead to the failed block.
type FailureTracker struct {
	*Reader
	states      *StateCache
	mutex       sync.Mutex
	failed      *bounded.Map[types.Root, *failedBlock]
	descendants *bounded.Map[types.Root, *failedBlock]
	// divergedAt is the failed block that made the node diverged, or nil.
	divergedAt *failedBlock
}

func newFailureTracker(reader *Reader, states *StateCache) *FailureTracker {
	newMap := bounded.NewMap[types.Root, *failedBlock]
	return &FailureTracker{Reader: reader, states: states, failed: newMap(maxFailedBlocks), descendants: newMap(maxDescendants)}
}

func (f *FailureTracker) getUsage() bounded.Usage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return bounded.NewUsage("failed_blocks", f.failed.Len()+f.descendants.Len(), maxFailedBlocks+maxDescendants, 768)
}

func (f *FailureTracker) findFailure(root types.Root) *failedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.divergedAt != nil && f.divergedAt.entry.Root == root {
		return f.divergedAt
	}
	if failure, isFailed := f.failed.Get(root); isFailed {
		return failure
	}
	failure, _ := f.descendants.Get(root)
	return failure
}

func (f *FailureTracker) putFailure(target *bounded.Map[types.Root, *failedBlock], root types.Root, failure *failedBlock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target.Put(root, failure)
}

// evictOldestIfFull returns the failed block whose bytes are no longer needed, or nil.
func (f *FailureTracker) evictOldestIfFull() *failedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.failed.IsFull() {
		return nil
	}
	_, oldest := f.failed.TakeOldest()
	if oldest == f.divergedAt {
		return nil
	}
	for root, failure := range f.descendants.All() {
		if failure == oldest {
			f.descendants.Delete(root)
		}
	}
	return oldest
}

func (f *FailureTracker) getDivergence() *failedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.divergedAt
}

// IsFailedOrDescendant reports whether a block failed or descends from one that did.
func (f *FailureTracker) IsFailedOrDescendant(root types.Root) bool {
	return f.findFailure(root) != nil
}

// IsDiverged reports whether a quorum has certified a chain that fails this node's transition (FC-DIVERGE-2).
func (f *FailureTracker) IsDiverged() bool { return f.getDivergence() != nil }

// IsHeadFrozen reports whether the node cannot follow the chain, so that its head knows neither proposers nor inclusions.
func (c *Chain) IsHeadFrozen() bool { return c.Failures.IsDiverged() || c.IsUpgradeRequired() }

func (c *Chain) recordFailure(block *types.Block, getEntry func() *store.Entry, cause error) {
	if c.Failures.IsFailedOrDescendant(block.Root) {
		return
	}
	c.Logger.Warn("a correctly signed block failed", "root", block.Root, "slot", block.Header.GetSlot(),
		"position", block.Header.Position, "proposer", block.Header.Proposer, "error", cause)
	if forgotten := c.Failures.evictOldestIfFull(); forgotten != nil {
		c.Store.FreeBlock(forgotten.entry)
	}
	c.Failures.putFailure(c.Failures.failed, block.Root, &failedBlock{getEntry(), cause})
	if c.Hooks.OnFailure != nil {
		c.Hooks.OnFailure()
	}
	c.testCachedForDivergence()
}

// RecordFailedDescendant tests whether a block with an unknown parent descends from a failed one (FC-DIVERGE-1).
func (c *Chain) RecordFailedDescendant(block *types.Block) {
	failure := c.Failures.findFailure(block.Header.ParentRoot)
	if failure == nil || !c.Rules.VerifyBlockSignature(c.GetView().HeadState, block) {
		return
	}
	c.Failures.putFailure(c.Failures.descendants, block.Root, failure)
	c.testCachedForDivergence()
	if certificate := block.Body.GetCertificate(); certificate != nil {
		if committee := c.States.FindCommittee(certificate.Data.SetsRoot); committee != nil && c.Rules.VerifyCertificate(committee, certificate) == nil {
			if record := c.observeCertificate(certificate, committee); record != nil {
				c.lockAndChange(func() { c.tree.handleProof(record) })
			}
		}
	}
}

func (c *Chain) testCachedForDivergence() {
	for _, certificate := range c.Certificates.ListFunc(func(*types.VoteData) bool { return true }) {
		c.Failures.testForDivergence(&certificate.Data)
	}
	if waiting := c.GetView().Waiting; waiting != nil {
		c.Failures.testForDivergence(&waiting.Proof.Data)
	}
}

// testForDivergence implements FC-DIVERGE-2 for the data of a verified certificate or proof.
func (f *FailureTracker) testForDivergence(data *types.VoteData) {
	failure := f.findFailure(data.BlockRoot)
	if failure == nil {
		failure = f.findFailure(data.Source.Root)
		if failure == nil {
			return
		}
	}
	if !f.canDescendFromFinalized(failure) {
		return
	}
	f.mutex.Lock()
	isNew := f.divergedAt == nil && f.failed.Has(failure.entry.Root)
	if isNew {
		f.divergedAt = failure
	}
	f.mutex.Unlock()
	if !isNew {
		return
	}
	if f.Hooks.OnDivergence != nil {
		f.Hooks.OnDivergence()
	}
	f.Logger.Error("diverged: a certified block fails this client's state transition", "rule", "FC-DIVERGE-2",
		"root", failure.entry.Root, "slot", failure.entry.Header.GetSlot(), "position", failure.entry.Header.Position, "code",
		rule.GetCode(failure.cause), "error", failure.cause)
	f.saveDivergence(failure)
}

func (f *FailureTracker) canDescendFromFinalized(failure *failedBlock) bool {
	return f.FindInTree(failure.entry.Header.ParentRoot) != nil
}

func (f *FailureTracker) saveDivergence(failure *failedBlock) {
	parent := f.Store.GetEntry(failure.entry.Header.ParentRoot)
	block, err := f.Store.ReadBlock(failure.entry)
	if parent == nil || err != nil {
		f.Logger.Warn("cannot read the failed block or its parent", "error", err)
		return
	}
	preState, err := f.states.replayState(parent)
	if err != nil {
		f.Logger.Warn("cannot load the pre-state of the failed block", "error", err)
		return
	}
	postState, _ := f.Rules.ApplyBlock(parent.Root, preState, block, transition.Options{}) // The error is failure.cause.
	if postState == nil {
		postState = preState
	}
	f.Logger.Info("saved the failed block and its states", "directory", f.Store.WriteDivergence(block, preState, postState))
}

// RetryFailedBlock implements FC-DIVERGE-3. The node calls it in each slot.
func (c *Chain) RetryFailedBlock() {
	if failure := c.Failures.getDivergence(); failure != nil {
		block, err := c.Store.ReadBlock(failure.entry)
		if err == nil {
			err = c.ImportBlock(block)
		}
		c.Logger.Debug("retried the failed block", "root", failure.entry.Root, "error", err)
	}
}

// forgetFailure forgets all failures once a failed block has been imported.
func (f *FailureTracker) forgetFailure(importedRoot types.Root) {
	if f.IsFailedOrDescendant(importedRoot) {
		f.clearFailures()
	}
}

func (f *FailureTracker) endObsoleteDivergence() {
	if failure := f.getDivergence(); failure != nil && !f.canDescendFromFinalized(failure) {
		f.clearFailures()
	}
}

func (f *FailureTracker) clearFailures() {
	f.mutex.Lock()
	wasDiverged := f.divergedAt != nil
	f.divergedAt = nil
	f.failed.Clear()
	f.descendants.Clear()
	f.mutex.Unlock()
	if wasDiverged && f.Hooks.OnDivergence != nil {
		f.Hooks.OnDivergence()
	}
}

// CountFailedAt returns the number of remembered failed blocks at position.
func (f *FailureTracker) CountFailedAt(position types.Position) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, failure := range f.failed.All() {
		if failure.entry.Header.Position == position {
			count++
		}
	}
	return count
}
