package chain

import (
	"cmp"
	"errors"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Import verifies a block and adds it to the tree (FC-IMPORT-1 to FC-IMPORT-5). The error of a failed block is a *Failure.
func (c *Chain) Import(block *types.Block) error {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	start := c.clock.Elapsed()
	parent, err := c.checkImport(block)
	if err != nil {
		return err
	}
	post, isPrepared := c.States.prepared.Peek(block.Root)
	evictUpToSlot(c.States.prepared, block.Header.Slot)
	if !isPrepared {
		c.States.evictOldestIfFull()
		post, err = c.Processor.ApplyBody(parent, block)
	}
	duration := c.clock.Elapsed() - start

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.index.getTreeEntry(block.Header.ParentRoot, c.GetView().Finalized) == nil {
		return rejectUnknownParent(block) // A proof has pruned the branch during the transition.
	}
	if err != nil {
		return c.noteFailure(block, err)
	}
	entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindImported)}
	c.uncommittedCount++
	c.lastImportLocation = entry.Location
	c.States.addState(block.Root, post)
	c.change(func(edit *edit) {
		edit.update.Imported, edit.update.ImportedState, edit.update.ImportDuration = block, post, duration
		c.index.addSide(entry)
		if entry.outranks(edit.Head) {
			edit.setHead(entry)
		}
		edit.retryWaiting()
		if len(block.Body.Certificates) > 0 {
			certificate := block.Body.Certificates[0] // A copy, so that the pool does not retain the body.
			if record := c.holdCertificate(&certificate, parent.Committee); record != nil {
				edit.handleProof(record, false)
			}
		}
	})
	c.retainSideTip(entry)
	return nil
}

func rejectUnknownParent(block *types.Block) error {
	return types.Reject("FC-IMPORT-4", "unknown_parent", "parent_root=%s is not in the tree", block.Header.ParentRoot)
}

// checkImport runs the checks that precede the transition, and returns the parent's state.
func (c *Chain) checkImport(block *types.Block) (*state.State, error) {
	header, finalized := &block.Header, c.GetView().Finalized
	if c.Network.IsFuture(header.Slot, c.clock.Now()) {
		return nil, types.Reject("FC-IMPORT-1", "future_slot", "slot=%d is in the future", header.Slot)
	}
	if header.Slot <= finalized.Header.Slot {
		return nil, types.Reject("FC-IMPORT-2", "finalized_slot", "slot=%d, expected above the finalized %d", header.Slot, finalized.Header.Slot)
	}
	if c.Tree.GetEntry(block.Root) != nil {
		return nil, types.Reject("FC-IMPORT-3", "duplicate", "root=%s is in the tree", block.Root)
	}
	// Only a correctly signed block may cost a replay.
	if entry := c.Tree.GetTreeEntry(header.ParentRoot); entry != nil {
		if committee := c.States.GetCommittee(entry.Header.SetsRoot); committee != nil {
			if err := cmp.Or(c.Processor.CheckSignedHeader(entry.Header.Slot, committee, &block.SignedBlock), transition.CheckBodyRoot(block)); err != nil {
				return nil, err
			}
		}
	}
	parent := c.GetTreeState(header.ParentRoot)
	if parent == nil {
		c.TestFollower(&block.SignedBlock, block.Root)
		return nil, rejectUnknownParent(block)
	}
	return parent, c.Processor.CheckCorrectlySigned(header.ParentRoot, parent, block)
}

// ErrNoProposal reports that FC-BUILD-1 gives no parent.
var ErrNoProposal = errors.New("no proposal")

// Proposal is the parent and the certificate that FC-BUILD-1 and FC-BUILD-2 choose.
type Proposal struct {
	Slot         uint64
	ParentRoot   types.Root
	Parent       *state.State
	Certificates []types.Certificate
}

// PrepareProposal implements FC-BUILD-1 and FC-BUILD-2.
func (c *Chain) PrepareProposal(slot uint64) (*Proposal, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	view, held := c.GetView(), c.listCertificates()
	proposal := &Proposal{Slot: slot, ParentRoot: view.Head.Root, Parent: view.HeadState}
	for _, certificate := range held {
		if certificate.Data.Slot+1 == slot {
			if parent := c.getTreeState(certificate.Data.BlockRoot); parent != nil {
				proposal.ParentRoot, proposal.Parent = certificate.Data.BlockRoot, parent
				break
			}
		}
	}
	if proposal.Parent.Slot >= slot {
		return nil, ErrNoProposal
	}
	proposal.Certificates = makeOptional(c.Processor.SelectCertificate(proposal.ParentRoot, proposal.Parent, slot, held))
	return proposal, nil
}

// BuildBlock returns an unsigned block with the valid items of candidates, and keeps its post-state for the import.
func (c *Chain) BuildBlock(proposal *Proposal, candidates *types.BlockBody) *types.Block {
	candidates.Certificates = proposal.Certificates
	c.States.evictOldestIfFull()
	block, post := c.Processor.Build(proposal.ParentRoot, proposal.Parent, proposal.Slot, candidates)
	c.States.prepared.Add(block.Root, post)
	return block
}

// Confirm runs the transition without STF-HEADER-4 (SERVE-5), and keeps the post-state for the import.
// The block is unsigned, so it never causes a replay.
func (c *Chain) Confirm(block *types.Block) error {
	parent := c.States.findStateInMemory(block.Header.ParentRoot)
	if parent == nil || c.Tree.GetTreeEntry(block.Header.ParentRoot) == nil {
		return types.Reject("SERVE-5", "unknown_parent", "parent_root=%s is not a recent block of the tree", block.Header.ParentRoot)
	}
	if _, err := c.Processor.CheckProposer(parent.Slot, parent.Committee, &block.Header); err != nil {
		return err
	}
	if err := transition.CheckBodyRoot(block); err != nil {
		return err
	}
	c.States.evictOldestIfFull()
	post, err := c.Processor.ApplyBody(parent, block)
	if err == nil {
		c.States.prepared.Add(block.Root, post)
	}
	return err
}
