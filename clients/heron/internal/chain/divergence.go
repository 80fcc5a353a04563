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
	maxFollowers    = 1024
)

// failedBlock's bytes are in a segment file, but it has no stored entry.
type failedBlock struct {
	entry *store.Entry
	cause error
}

// failureTracker implements FC-DIVERGE-1. Both maps lead to the failed block.
type failureTracker struct {
	mutex     sync.Mutex
	failed    *bounded.Map[types.Root, *failedBlock]
	followers *bounded.Map[types.Root, *failedBlock]
	// divergedAt is the failed block that made the node diverged, or nil.
	divergedAt *failedBlock
}

func (f *failureTracker) initialize() {
	f.failed, f.followers = bounded.NewMap[types.Root, *failedBlock](maxFailedBlocks), bounded.NewMap[types.Root, *failedBlock](maxFollowers)
}

func (f *failureTracker) getUsage() bounded.Usage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.followers.GetUsage("failed_blocks", 768)
}

func (f *failureTracker) find(root types.Root) *failedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.divergedAt != nil && f.divergedAt.entry.Root == root {
		return f.divergedAt
	}
	if failure, isFailed := f.failed.Get(root); isFailed {
		return failure
	}
	failure, _ := f.followers.Get(root)
	return failure
}

func (f *failureTracker) put(target *bounded.Map[types.Root, *failedBlock], root types.Root, failure *failedBlock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target.Put(root, failure)
}

func (f *failureTracker) getDivergence() *failedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.divergedAt
}

// IsFailedOrFollower reports whether a block failed or descends from one that did.
func (c *Chain) IsFailedOrFollower(root types.Root) bool { return c.failures.find(root) != nil }

// IsDiverged implements FC-DIVERGE-2.
func (c *Chain) IsDiverged() bool { return c.failures.getDivergence() != nil }

func (c *Chain) noteFailure(block *types.Block, cause error) {
	if c.IsFailedOrFollower(block.Root) {
		return
	}
	c.Logger.Warn("a correctly signed block failed", "root", block.Root, "slot", block.Header.Slot, "proposer", block.Header.Proposer, "error", cause)
	c.failures.put(c.failures.failed, block.Root, &failedBlock{c.Store.AppendBlock(block), cause})
	if c.Hooks.OnFailure != nil {
		c.Hooks.OnFailure()
	}
	c.testHeldForDivergence()
}

// NoteFollower tests a gossiped block with an unknown parent for being a follower (FC-DIVERGE-1).
func (c *Chain) NoteFollower(block *types.Block) {
	if c.IsFailedOrFollower(block.Header.ParentRoot) {
		c.writer.Lock()
		defer c.writer.Unlock()
		c.noteFollower(block)
	}
}

func (c *Chain) noteFollower(block *types.Block) {
	failure := c.failures.find(block.Header.ParentRoot)
	if failure == nil || !c.Rules.VerifyBlockSignature(c.next.HeadState, block) {
		return
	}
	c.failures.put(c.failures.followers, block.Root, failure)
	c.testHeldForDivergence()
	for i := range block.Body.Certificates {
		certificate := &block.Body.Certificates[i]
		if committee := c.FindCommittee(certificate.Data.SetsRoot); committee != nil && c.Rules.VerifyCertificate(committee, certificate) == nil {
			if record := c.observeCertificate(certificate, committee); record != nil {
				c.change(nil, func() { c.handleProof(record) })
			}
		}
	}
}

func (c *Chain) testHeldForDivergence() {
	for _, certificate := range c.ListCertificates() {
		c.testForDivergence(&certificate.Data)
	}
	if waiting := c.GetWaitingRecord(); waiting != nil {
		c.testForDivergence(&waiting.Proof.Data)
	}
}

// testForDivergence implements FC-DIVERGE-2 for the data of a verified certificate or proof.
func (c *Chain) testForDivergence(data *types.VoteData) {
	failure := c.failures.find(data.BlockRoot)
	if failure == nil {
		if failure = c.failures.find(data.Source.Root); failure == nil {
			return
		}
	}
	if !c.canDescendFromFinalized(failure) {
		return
	}
	c.failures.mutex.Lock()
	isNew := c.failures.divergedAt == nil
	if isNew {
		c.failures.divergedAt = failure
	}
	c.failures.mutex.Unlock()
	if !isNew {
		return
	}
	if c.Hooks.OnDivergence != nil {
		c.Hooks.OnDivergence()
	}
	c.Logger.Error("diverged: a certified block fails this client's state transition", "rule", "FC-DIVERGE-2",
		"root", failure.entry.Root, "slot", failure.entry.Header.Slot, "code", rule.GetCode(failure.cause), "error", failure.cause)
	c.saveDivergence(failure)
}

func (c *Chain) canDescendFromFinalized(failure *failedBlock) bool {
	return c.FindInTree(failure.entry.Header.ParentRoot) != nil
}

func (c *Chain) saveDivergence(failure *failedBlock) {
	parent := c.Store.GetEntry(failure.entry.Header.ParentRoot)
	block, err := c.Store.ReadBlock(failure.entry)
	if parent == nil || err != nil {
		c.Logger.Warn("cannot read the failed block or its parent", "error", err)
		return
	}
	preState, err := c.replayState(parent)
	if err != nil {
		c.Logger.Warn("cannot load the pre-state of the failed block", "error", err)
		return
	}
	postState, _ := c.Rules.Apply(parent.Root, preState, block, transition.Options{}) // The error is failure.cause.
	if postState == nil {
		postState = preState
	}
	c.Logger.Info("saved the failed block and its states", "directory", c.Store.WriteDivergence(block, preState, postState))
}

// RetryFailedBlock implements FC-DIVERGE-3. The node calls it in each slot.
func (c *Chain) RetryFailedBlock() {
	if failure := c.failures.getDivergence(); failure != nil {
		block, err := c.Store.ReadBlock(failure.entry)
		if err == nil {
			err = c.Import(block)
		}
		c.Logger.Debug("retried the failed block", "root", failure.entry.Root, "error", err)
	}
}

// forgetFailure forgets all failures once a failed block has been imported.
func (c *Chain) forgetFailure(importedRoot types.Root) {
	if c.IsFailedOrFollower(importedRoot) {
		c.clearFailures()
	}
}

func (c *Chain) endObsoleteDivergence() {
	if failure := c.failures.getDivergence(); failure != nil && !c.canDescendFromFinalized(failure) {
		c.clearFailures()
	}
}

func (c *Chain) clearFailures() {
	c.failures.mutex.Lock()
	wasDiverged := c.failures.divergedAt != nil
	c.failures.divergedAt = nil
	c.failures.failed.Clear()
	c.failures.followers.Clear()
	c.failures.mutex.Unlock()
	if wasDiverged && c.Hooks.OnDivergence != nil {
		c.Hooks.OnDivergence()
	}
}
