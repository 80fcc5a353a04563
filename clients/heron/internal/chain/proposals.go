package chain

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Proposals executes blocks that are not signed yet, and keeps their post-states for their import.
type Proposals struct {
	*Reader
	states       *StateCache
	certificates *CertificatePool
	// confirming is held while a confirmation replays blocks. Nothing waits for it.
	confirming sync.Mutex
}

// ChooseParent implements FC-BUILD-1. It returns nil if there is no proposal.
func (p *Proposals) ChooseParent(slot uint64) (*store.Entry, *state.State) {
	parent := p.GetView().Head
	for _, certificate := range p.certificates.List() {
		if certificate.Data.Slot == slot-1 {
			if certified := p.FindInTree(certificate.Data.BlockRoot); certified != nil {
				parent = certified
				break
			}
		}
	}
	if parent.Header.Slot >= slot {
		return nil, nil
	}
	parentState, err := p.states.loadState(parent)
	if err != nil {
		p.Logger.Warn("cannot load the parent state of a proposal", "slot", slot, "error", err)
		return nil, nil
	}
	return parent, parentState
}

// Build returns an unsigned block, whose import will not run the transition again.
func (p *Proposals) Build(parent *store.Entry, parentState *state.State, slot uint64, proposal *transition.Proposal) *types.Block {
	proposal.Certificates = p.certificates.List()
	block, postState := p.Rules.Build(parent.Root, parentState, slot, proposal)
	p.states.addPrepared(block.Root, postState)
	return block
}

// Confirm implements SERVE-5. An error with the code unknown_parent means "cannot tell".
func (p *Proposals) Confirm(block *types.Block) error {
	parent := p.FindInTree(block.Header.ParentRoot)
	if parent == nil {
		return newUnknownParentError(block)
	}
	// The block is unsigned, so it gets at most a short replay, and only while no other runs.
	if p.states.findCachedState(parent.Root) == nil {
		if p.isDeepFork(parent.Root) || !p.confirming.TryLock() {
			return newUnknownParentError(block)
		}
		defer p.confirming.Unlock()
	}
	parentState, err := p.states.replayState(parent)
	if err != nil {
		return newUnknownParentError(block)
	}
	postState, err := p.Rules.Apply(parent.Root, parentState, block, transition.Options{IsUnsigned: true, ListUnverified: p.Hooks.ListUnverified})
	if err == nil {
		p.states.addPrepared(block.Root, postState)
	}
	return err
}
