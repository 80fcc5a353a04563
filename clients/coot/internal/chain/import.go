package chain

import (
	"cmp"
	"errors"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Import implements FC-IMPORT-1 to FC-IMPORT-5. The error of a failed block is a *Failure.
func (c *Chain) Import(block *types.Block) error {
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	header, finalized, start := &block.Header, c.GetView().Finalized, c.options.Clock.Elapsed()
	if c.IsFuture(header.Slot, c.options.Clock.Now()) {
		return types.Reject("FC-IMPORT-1", "future_slot", "slot=%d is in the future", header.Slot)
	}
	if header.Slot <= finalized.Header.Slot {
		return types.Reject("FC-IMPORT-2", "finalized_slot", "slot=%d, expected above the finalized %d", header.Slot, finalized.Header.Slot)
	}
	if c.tree.getEntry(block.Root) != nil {
		return types.Reject("FC-IMPORT-3", "duplicate", "root=%s is in the tree", block.Root)
	}
	// Only a correctly signed block may cost a replay.
	if entry := c.tree.getTreeEntry(header.ParentRoot, finalized); entry != nil {
		if committee := c.GetCommittee(entry.Header.SetsRoot); committee != nil {
			if err := cmp.Or(c.CheckSignedHeader(entry.Header.Slot, committee, &block.SignedBlock), transition.CheckBodyRoot(block)); err != nil {
				return err
			}
		}
	}
	parent := c.getTreeState(header.ParentRoot)
	if parent == nil {
		c.testFollower(&block.SignedBlock, block.Root)
		return types.Reject("FC-IMPORT-4", "unknown_parent", "parent_root=%s is not in the tree", header.ParentRoot)
	}
	if err := c.CheckCorrectlySigned(header.ParentRoot, parent, block); err != nil {
		return err
	}
	post, isPrepared := c.prepared.Get(block.Root)
	c.prepared.Purge()
	if !isPrepared {
		c.makeRoomForState()
		var err error
		if post, err = c.ApplyBody(parent, block); err != nil {
			return c.noteFailure(block, err)
		}
	}
	duration := c.options.Clock.Elapsed() - start
	entry := &Entry{*header, block.Signature, block.Root, c.tree.AppendBlock(block, KindImported)}
	c.uncommittedCount++
	c.lastImportLocation = entry.Location
	c.addState(block.Root, post)
	c.change(func(edit *edit) {
		edit.update.Imported, edit.update.ImportedState, edit.update.ImportDuration = block, post, duration
		c.tree.addSide(entry)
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
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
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
	proposal.Certificates = makeOptional(c.SelectCertificate(proposal.ParentRoot, proposal.Parent, slot, held))
	return proposal, nil
}

// BuildBlock returns an unsigned block with the valid items of candidates, and keeps its post-state for the import.
func (c *Chain) BuildBlock(proposal *Proposal, candidates *types.BlockBody) *types.Block {
	candidates.Certificates = proposal.Certificates
	c.makeRoomForState()
	block, post := c.Build(proposal.ParentRoot, proposal.Parent, proposal.Slot, candidates)
	c.prepared.Add(block.Root, post)
	return block
}

// Confirm runs the transition without STF-HEADER-4 (SERVE-5), and keeps the post-state for the import.
// The block is unsigned, so it never causes a replay.
func (c *Chain) Confirm(block *types.Block) error {
	parent := c.findStateInMemory(block.Header.ParentRoot)
	if parent == nil || c.GetTreeEntry(block.Header.ParentRoot) == nil {
		return types.Reject("SERVE-5", "unknown_parent", "parent_root=%s is not a recent block of the tree", block.Header.ParentRoot)
	}
	if _, err := c.CheckProposer(parent.Slot, parent.Committee, &block.Header); err != nil {
		return err
	}
	if err := transition.CheckBodyRoot(block); err != nil {
		return err
	}
	c.makeRoomForState()
	post, err := c.ApplyBody(parent, block)
	if err == nil {
		c.prepared.Add(block.Root, post)
	}
	return err
}
