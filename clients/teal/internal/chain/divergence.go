package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxFailures    = 64
	maxDescendants = 1024
)

// Failure is a correctly signed block that a later step of the transition rejected.
type Failure struct {
	Root types.Root
	// Block has an empty body if isEvicted, which a divergence's failure never is.
	Block     *types.SignedBlock
	Err       error
	isEvicted bool
}

type failureSet struct {
	failures    []*Failure                         // Oldest first.
	descendants *lru.Cache[types.Root, types.Root] // From a failed descendant to its failed ancestor.
	certified   *Failure                           // Not nil while the node is diverged.
}

func newFailureSet() failureSet {
	return failureSet{descendants: lru.New[types.Root, types.Root](maxDescendants)}
}

// GetFailure returns the failure of a failed block or of a failed descendant's failed ancestor, or nil.
func (c *Chain) GetFailure(root types.Root) *Failure {
	if ancestor, found := c.failures.descendants.Peek(root); found {
		root = ancestor
	}
	if certified := c.failures.certified; certified != nil && certified.Root == root {
		return certified
	}
	if index := slices.IndexFunc(c.failures.failures, func(failure *Failure) bool { return failure.Root == root }); index >= 0 {
		return c.failures.failures[index]
	}
	return nil
}

func (c *Chain) listFailedRoots() (roots []types.Root) {
	for _, failure := range c.failures.failures {
		roots = append(roots, failure.Root)
	}
	if certified := c.failures.certified; certified != nil {
		roots = append(roots, certified.Root)
	}
	return roots
}

// CountFailures returns the number of remembered failed blocks at position.
func (c *Chain) CountFailures(position types.Position) (count int) {
	for _, failure := range c.failures.failures {
		if failure.Block.Header.Position == position {
			count++
		}
	}
	return count
}

// GetDivergence returns the certified failed block while the node is diverged, and nil otherwise.
func (c *Chain) GetDivergence() *Failure { return c.failures.certified }

// MeasureFailures returns the bytes that uncertified failed blocks occupy, and their limit.
func (c *Chain) MeasureFailures() (size, limit int) {
	for _, failure := range c.failures.failures {
		if failure != c.failures.certified {
			size += ssz.Measure(failure.Block)
		}
	}
	return size, max(8<<20, 2*types.GetMaxBlockBytes(c.GetBlockLimit()))
}

func (c *Chain) noteFailure(root types.Root, block *types.SignedBlock, err error) {
	if c.GetFailure(root) != nil {
		return
	}
	failure := &Failure{Root: root, Block: block, Err: err}
	if len(c.failures.failures) == maxFailures {
		c.failures.failures = slices.Delete(c.failures.failures, 0, 1)
	}
	c.failures.failures = append(c.failures.failures, failure)
	c.events = append(c.events, FailureEvent{failure})
	c.testCachedCertificates()
	c.evictFailedBodies()
}

// evictFailedBodies drops the oldest bodies until the rest fit the limit. Their roots stay failed (FC-DIVERGE-1).
func (c *Chain) evictFailedBodies() {
	for _, failure := range c.failures.failures {
		if size, limit := c.MeasureFailures(); size <= limit {
			return
		}
		if failure != c.failures.certified {
			failure.Block = &types.SignedBlock{Header: failure.Block.Header, Signature: failure.Block.Signature}
			failure.isEvicted = true
		}
	}
}

// noteSuccess clears all recorded failures if the imported block root had failed before (FC-DIVERGE-3).
func (c *Chain) noteSuccess(root types.Root) {
	if c.GetFailure(root) != nil {
		c.failures = newFailureSet()
	}
}

// NoteFailedDescendant tests a block with an unknown parent for being a failed descendant (FC-DIVERGE-1). Its error
// is fatal.
func (c *Chain) NoteFailedDescendant(block *types.SignedBlock) error {
	failure := c.GetFailure(block.Header.ParentRoot)
	if failure == nil || !proof.HasValidSignature(c.Verifier, c.main.state.Core.Groups, block) {
		return nil
	}
	c.failures.descendants.Add(block.Header.ComputeRoot(), failure.Root)
	c.testCachedCertificates()
	if len(block.Body.Certificates) > 0 {
		certificate := &block.Body.Certificates[0]
		if voters := c.GetCommittee(certificate.Data.SetsRoot); voters != nil && c.Verifier.VerifyCertificate(voters, certificate) == nil {
			return c.handleCertificate(certificate, voters)
		}
	}
	return nil
}

func (c *Chain) testCachedCertificates() {
	for _, cached := range c.certificates {
		c.testDivergence(&cached.certificate.Data)
	}
	if c.waiting != nil {
		c.testDivergence(&c.waiting.record.Proof.Data)
	}
	for index := range c.finality.AnchorRecord {
		c.testDivergence(&c.finality.AnchorRecord[index].Proof.Data)
	}
}

// testDivergence checks whether a quorum has voted for a block that failed here, for the data of a verified certificate or proof (FC-DIVERGE-2).
func (c *Chain) testDivergence(data *types.VoteData) {
	for _, root := range []types.Root{data.BlockRoot, data.Source.Root} {
		switch failure := c.GetFailure(root); {
		case c.failures.certified != nil || failure == nil || c.entries[failure.Block.Header.ParentRoot] == nil:
		case failure.isEvicted: // A diverged node retries the block, so sync must fetch it again first.
			c.failures.failures = slices.DeleteFunc(c.failures.failures, func(other *Failure) bool { return other == failure })
		default:
			c.failures.certified = failure
		}
	}
}

// ExportDivergence returns the encoded states before the certified failed block and at the point
// of its failure (FC-DIVERGE-2).
func (c *Chain) ExportDivergence() (preState, postState []byte, err error) {
	block := c.failures.certified.Block
	working, err := c.openCursor(c.entries[block.Header.ParentRoot])
	if err != nil {
		return nil, nil, err
	}
	preState = ssz.Encode(working.state.GetView())
	inspect := func(current *state.State) { postState = ssz.Encode(current.GetView()) }
	if undo, err := working.state.ApplyBlock(c.Verifier, block, state.Options{ComputeRoot: c.ComputeRoot, InspectFailure: inspect}); err == nil {
		inspect(working.state)
		working.state.Revert(undo, &block.Body)
	}
	return preState, postState, c.restoreMain()
}

// IsUpgradeRequired reports whether the clock has reached a version that this program lacks (FC-UPGRADE-1).
func (c *Chain) IsUpgradeRequired(nowMs int64) bool {
	return c.main.state.Core.GetUpgrade().GetVersion(uint64(max(c.Verifier.GetSlotAt(nowMs), 0))) > types.LatestVersion
}
