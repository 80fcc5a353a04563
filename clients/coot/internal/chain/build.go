package chain

import (
	"errors"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ErrNoProposal reports that FC-BUILD-1 gives no parent.
var ErrNoProposal = errors.New("no proposal")

// BuildPlan is the parent and the certificate of a block to build.
type BuildPlan struct {
	Slot       uint64
	ParentRoot types.Root
	Parent     *state.State
	// Certificates is in order of preference. The block includes the first valid one.
	Certificates []types.Certificate
}

// GetBuildParent returns the block that a proposal for slot extends (FC-BUILD-1). It takes no write lock and never replays.
func (c *Chain) GetBuildParent(slot uint64) types.Root {
	for _, certificate := range c.ListCertificates() {
		if certificate.Data.Slot+1 == slot && c.Tree.GetTreeEntry(certificate.Data.BlockRoot) != nil {
			return certificate.Data.BlockRoot
		}
	}
	view := c.GetView()
	if loose := view.GetLooseCertificate(); loose != nil && slot >= loose.dueSlot {
		isStranded := c.Processor.SelectCertificate(view.Head.Root, view.HeadState, slot, []*types.Certificate{loose.Certificate}) == nil
		if isStranded {
			return loose.Data.BlockRoot
		}
	}
	return view.Head.Root
}

// PlanBlock chooses the parent and the certificate for slot (FC-BUILD-1, FC-BUILD-2).
func (c *Chain) PlanBlock(slot uint64) (*BuildPlan, error) {
	parentRoot := c.GetBuildParent(slot)
	parent := c.GetTreeState(parentRoot)
	if parent == nil || parent.Slot >= slot || parent.GetUpgrade().GetVersion(slot) > types.HighestVersion {
		return nil, ErrNoProposal
	}
	certificates := c.ListCertificates()
	if highest := c.GetView().Highest; highest != nil {
		certificates = append(certificates, highest.Certificate)
	}
	return &BuildPlan{slot, parentRoot, parent, makeOptional(c.Processor.SelectCertificate(parentRoot, parent, slot, certificates))}, nil
}

// BuildBlock returns an unsigned block with the valid items of candidates, and keeps its post-state for the import.
func (c *Chain) BuildBlock(plan *BuildPlan, candidates *transition.Candidates) *types.Block {
	candidates.Body.Certificates = plan.Certificates
	c.States.evictOldestIfFull()
	block, post := c.Processor.Build(plan.ParentRoot, plan.Parent, plan.Slot, candidates)
	c.States.prepared.Add(block.Root, post)
	return block
}

// Confirm runs the transition without STF-HEADER-4 (SERVE-5), and keeps the post-state for the import.
// The block is unsigned, so it never causes a replay.
func (c *Chain) Confirm(block *types.Block) error {
	parent := c.States.findStateInMemory(block.Header.ParentRoot)
	if parent == nil || c.Tree.GetTreeEntry(block.Header.ParentRoot) == nil {
		return types.Reject("SERVE-5", types.CodeUnknownParent, "parent_root=%s is not a recent block of the tree", block.Header.ParentRoot)
	}
	if _, err := transition.CheckProposer(parent.GetSchedule(c.Network), &block.Header); err != nil {
		return err
	}
	if err := transition.CheckBodyRoot(block); err != nil {
		return err
	}
	// The signer may publish the block on another node's word meanwhile. The lock makes the two share one transition.
	c.importMutex.Lock()
	defer c.importMutex.Unlock()
	if c.Tree.GetEntry(block.Root) != nil {
		return nil
	}
	c.States.evictOldestIfFull()
	post, err := c.Processor.ApplyBody(parent, block)
	if err == nil {
		c.States.prepared.Add(block.Root, post)
	}
	return err
}
