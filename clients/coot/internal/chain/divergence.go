package chain

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxFailedBlocks      = 64
	maxFailedDescendants = 1024
)

// Failure is a correctly signed block that the rest of the transition rejects. Its body is on disk.
type Failure struct {
	Entry
	Cause error
}

func (f *Failure) Error() string {
	return fmt.Sprintf("block root=%s at slot=%d failed: %v", f.Root, f.Header.Position, f.Cause)
}

func (f *Failure) Unwrap() error { return f.Cause }

// Failures maps failed blocks and failed descendants to their failed ancestor (FC-DIVERGE-1). It is safe for concurrent use.
type Failures struct {
	failed, descendants *lru.Cache[types.Root, *Failure]
	diverged            atomic.Pointer[Failure]
}

func newFailures() *Failures {
	return &Failures{failed: limits.NewCache[types.Root, *Failure](maxFailedBlocks), descendants: limits.NewCache[types.Root, *Failure](maxFailedDescendants)}
}

// FindFailure returns the failure of a failed block or a failed descendant, and otherwise nil.
func (f *Failures) FindFailure(root types.Root) *Failure {
	failure, isFailed := f.failed.Peek(root)
	if !isFailed {
		failure, _ = f.descendants.Peek(root)
	}
	return failure
}

// HasFailedHeader is FindFailure for a header, which it hashes only if a block has failed.
func (f *Failures) HasFailedHeader(header *types.BlockHeader) bool {
	return f.failed.Len() > 0 && f.FindFailure(types.ComputeRoot(header)) != nil
}

// GetLatestFailedDescendants returns the roots of the latest failed descendant and the latest failed block, as far as there are any.
func (f *Failures) GetLatestFailedDescendants() (roots []types.Root) {
	for _, keys := range [][]types.Root{f.descendants.Keys(), f.failed.Keys()} {
		roots = append(roots, keys[max(0, len(keys)-1):]...)
	}
	return roots
}

// GetDivergence returns the failed block that a certificate supports, or nil (FC-DIVERGE-2).
func (f *Failures) GetDivergence() *Failure { return f.diverged.Load() }

func (c *Chain) testDivergence(data *types.VoteData) {
	for _, root := range []types.Root{data.BlockRoot, data.Source.Root} {
		if failure := c.Failures.FindFailure(root); failure != nil && c.Failures.diverged.CompareAndSwap(nil, failure) && c.observer != nil {
			c.observer.HandleDivergence(failure)
		}
	}
}

func (c *Chain) testHeldCertificates() {
	for _, certificate := range c.ListCertificates() {
		c.testDivergence(&certificate.Data)
	}
	if waiting := c.GetView().Waiting; waiting != nil {
		c.testDivergence(&waiting.Proof.Data)
	}
}

func (c *Chain) noteFailure(block *types.Block, cause error) *Failure {
	failure, isKnown := c.Failures.failed.Peek(block.Root)
	if !isKnown {
		failure = &Failure{Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindFailed)}, cause}
		c.applyEdit(func(edit *edit) { edit.addFailure(failure) })
		if c.observer != nil {
			c.observer.HandleFailedBlock(failure)
		}
	}
	c.testHeldCertificates()
	return failure
}

// addFailure evicts the oldest failed block if the cache is full, but never the one that RetryDivergence needs.
func (e *edit) addFailure(added *Failure) {
	failures := e.chain.Failures
	if kept := failures.failed.Values(); len(kept) == maxFailedBlocks {
		evicted := kept[0]
		if evicted == failures.GetDivergence() {
			evicted = kept[1]
		}
		failures.failed.Remove(evicted.Root)
		for _, root := range failures.descendants.Keys() {
			if failures.FindFailure(root) == evicted {
				failures.descendants.Remove(root)
			}
		}
	}
	failures.failed.Add(added.Root, added)
	e.chain.index.Put(makeKey(prefixFailed, added.Location), added.Root[:])
	e.freeForgottenFailures()
}

// freeForgottenFailures frees the bodies of the failed blocks that are no longer cached (NODE-STORE-4).
func (e *edit) freeForgottenFailures() {
	for key, root := range e.chain.index.scanRows([]byte{prefixFailed}) {
		if !e.chain.Failures.failed.Contains(types.Root(root)) {
			e.chain.index.Delete(key)
			e.removedLocations = append(e.removedLocations, binary.BigEndian.Uint64(key[1:]))
		}
	}
	e.needsCommit = true
}

// TestFailedDescendant notes a block with an unknown parent if it is a failed descendant, and reports whether it is one.
func (c *Chain) TestFailedDescendant(block *types.SignedBlock, root types.Root) bool {
	if c.Failures.FindFailure(block.Header.ParentRoot) == nil {
		return false
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.testFailedDescendant(block, root)
}

func (c *Chain) testFailedDescendant(block *types.SignedBlock, root types.Root) bool {
	failure := c.Failures.FindFailure(block.Header.ParentRoot)
	if failure == nil || !c.Processor.VerifyProposerSignature(c.GetView().HeadState.Groups, &block.Header, block.Signature) {
		return false
	}
	c.Failures.descendants.Add(root, failure)
	c.testHeldCertificates()
	certificate := block.Body.GetCertificate()
	if certificate == nil {
		return true
	}
	committee := c.States.GetCommittee(certificate.Data.SetsRoot)
	if committee != nil && !certificate.Data.IsFinalize() && c.Processor.VerifyCertificate(committee, certificate) == nil {
		c.testDivergence(&certificate.Data)
		if record := extractProof(certificate, committee); record != nil && c.GetView().getKnownPoint().CheckRecord(&c.Network.Config, record, nil) == nil {
			c.applyEdit(func(edit *edit) { edit.handleProof(record, false) })
		}
	}
	return true
}

// RetryDivergence imports the failed block again, since the cause may have been transient (FC-DIVERGE-3).
func (c *Chain) RetryDivergence() {
	failure := c.Failures.GetDivergence()
	if failure == nil {
		return
	}
	if c.Tree.GetTreeEntry(failure.Header.ParentRoot) != nil {
		block, err := c.Tree.readBlock(&failure.Entry)
		if err != nil {
			c.store.Fail(fmt.Errorf("read the failed block at slot=%d: %w", failure.Header.Position, err))
		}
		if c.ImportBlock(block) != nil && c.Tree.GetTreeEntry(failure.Root) == nil {
			return
		}
	}
	c.lockAndApplyEdit(func(edit *edit) {
		c.Failures.failed.Purge()
		c.Failures.descendants.Purge()
		c.Failures.diverged.Store(nil)
		edit.freeForgottenFailures()
	})
}

// ReproduceFailure returns a failed block, its pre-state and the state at the point of failure.
func (c *Chain) ReproduceFailure(failure *Failure) (block *types.Block, pre, post *state.State, err error) {
	block, err = c.Tree.readBlock(&failure.Entry)
	if err != nil {
		return nil, nil, nil, err
	}
	pre = c.ComputeTreeState(failure.Header.ParentRoot)
	if pre == nil {
		return nil, nil, nil, fmt.Errorf("parent_root=%s is not in the tree", failure.Header.ParentRoot)
	}
	post, _ = c.Processor.ApplyBody(pre, block)
	return block, pre, post, nil
}

// IsUpgradeRequired reports whether a version that this program lacks has begun (FC-UPGRADE-1).
func (c *Chain) IsUpgradeRequired() bool {
	return c.GetView().HeadState.GetUpgrade().GetVersion(c.Network.GetNonNegativeSlot(c.clock.Now())) > types.HighestVersion
}

// IsHalted reports whether the node cannot follow the network's chain, because it has diverged or lacks its version.
func (c *Chain) IsHalted() bool { return c.Failures.GetDivergence() != nil || c.IsUpgradeRequired() }

// ListFailedAt returns the remembered failed blocks at a position.
func (f *Failures) ListFailedAt(position types.Position) (entries []*Entry) {
	for _, failure := range f.failed.Values() {
		if failure.Header.Position == position {
			entries = append(entries, &failure.Entry)
		}
	}
	return entries
}
