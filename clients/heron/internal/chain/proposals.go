package chain

import (
	"cmp"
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
	// importing is Chain.importing. A confirmation holds it, so that the import of the same block
	// waits for its post-state instead of computing it again.
	importing *sync.Mutex
}

// ChooseParent returns the build parent and its state, or nil if there is no proposal.
func (p *Proposals) ChooseParent(slot uint64) (*store.Entry, *state.State) {
	parent := p.FindParent(slot)
	if parent.Header.GetSlot() >= slot || p.Store.GetParameters(parent.Root).GetVersion(slot) > types.HighestVersion {
		return nil, nil
	}
	parentState, err := p.states.loadState(parent)
	if err != nil {
		p.Logger.Warn("cannot load the parent state of a proposal", "slot", slot, "error", err)
		return nil, nil
	}
	return parent, parentState
}

// BuildBlock returns an unsigned block, whose import will not run the transition again.
func (p *Proposals) BuildBlock(parent *store.Entry, parentState *state.State, position types.Position, proposal *transition.Proposal) *types.Block {
	exitGate := p.gate.beginTransition(len(proposal.Transfers))
	defer exitGate()
	block, postState := p.Rules.BuildBlock(parent.Root, parentState, position, proposal)
	p.states.addPrepared(block.Root, postState)
	return block
}

// ConfirmBlock implements SERVE-5. An error with the code unknown_parent means "cannot tell".
func (p *Proposals) ConfirmBlock(block *types.Block) error {
	p.importing.Lock()
	defer p.importing.Unlock()
	parent := p.FindInTree(block.Header.ParentRoot)
	if parent == nil {
		return newUnknownParentError(block)
	}
	// The block is unsigned, so it gets at most a short replay.
	if p.states.findCachedState(parent.Root) == nil && p.isDeepFork(parent.Root) {
		return newUnknownParentError(block)
	}
	parentState, err := p.states.replayState(parent)
	if err != nil {
		return newUnknownParentError(block)
	}
	exitGate := p.gate.beginTransition(len(block.Body.Transfers))
	defer exitGate()
	postState, err := p.Rules.ApplyBlock(parent.Root, parentState, block, transition.Options{IsUnsigned: true, ListUnverified: p.Hooks.ListUnverified})
	if err == nil {
		p.states.addPrepared(block.Root, postState)
	}
	return err
}

// FindParent returns the build parent for slot (FC-BUILD-1). It loads no state.
func (p *Proposals) FindParent(slot uint64) *store.Entry {
	view := p.GetView()
	isCandidate := func(data *types.VoteData) bool {
		return data.GetBlockSlot() == slot-1 && data.Position.IsAtOrAfter(view.Finalized.Header.Position)
	}
	for _, certificate := range p.certificates.ListFunc(isCandidate) {
		certified := p.findInTree(view, certificate.Data.BlockRoot)
		if certified == nil {
			continue
		}
		isOtherSegment := view.Head.Root != certified.Root && view.Head.Header.GetSlot() == certified.Header.GetSlot()
		if isOtherSegment && p.Store.IsCanonical(certified.Root, certified.Header.Position) {
			break // The head is a later segment that descends from certified, so item 2 or 3 of FC-BUILD-1 applies.
		}
		return certified
	}
	unincluded := view.GetUnincludedCertificate()
	if unincluded != nil && slot >= unincluded.DueSlot && p.Rules.CheckCertificateData(view.Head.Root, view.HeadState, slot, &unincluded.Data) != nil {
		return cmp.Or(p.findInTree(view, unincluded.Data.BlockRoot), view.Head)
	}
	return view.Head
}

// ChooseCertificate returns the certificate for a block at slot on parent, or nil (FC-BUILD-2).
func (p *Proposals) ChooseCertificate(parent *store.Entry, parentState *state.State, slot uint64) (chosen *types.Certificate) {
	certificates := p.certificates.ListFunc(func(data *types.VoteData) bool { return data.Position.IsAfter(parent.Header.JustifiedPosition) })
	if highest := p.GetView().Highest; highest != nil {
		certificates = append(certificates, highest.Certificate)
	}
	for _, certificate := range certificates {
		isHigher := chosen == nil || certificate.Data.Position.IsAfter(chosen.Data.Position)
		if isHigher && p.Rules.CheckCertificateData(parent.Root, parentState, slot, &certificate.Data) == nil {
			chosen = certificate
		}
	}
	return chosen
}
