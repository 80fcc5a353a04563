package core

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// partialBlock is a proposal whose parts are arriving from its builder (PART-CONFIRM-1). It is safe for concurrent use.
type partialBlock struct {
	block   *types.Block
	builder types.EdKey
	clock   types.Clock

	mutex      sync.Mutex
	present    ssz.Bitlist
	progressAt time.Duration
	err        error
}

// newPartialBlock takes the parts that a proposal has itself or that were previewed. Its manifest
// is well formed and has its header's body root.
func (c *Core) newPartialBlock(proposal *wire.Proposal, builder types.EdKey) *partialBlock {
	p := &partialBlock{block: proposal.Manifest.AllocateBlock(), builder: builder, clock: c.Chain.Clock,
		present: ssz.NewBitlist(len(proposal.Manifest.PartRoots))}
	for _, index := range c.Parts.CopyKnownParts(p.block) {
		p.present.Set(index)
	}
	for index := range proposal.Parts {
		p.addPart(&proposal.Parts[index])
	}
	p.progressAt = p.clock.Monotonic()
	return p
}

func (p *partialBlock) addPart(part *wire.BlockPart) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if part.Index >= uint64(p.present.Len()) || p.present.Has(int(part.Index)) {
		return
	}
	hashes, isValid := p.block.VerifyPart(int(part.Index), part.Transfers)
	if !isValid {
		p.err = rule.NewError("SERVE-5", rule.CodeWrongPart, "part %d does not have the manifest's root", part.Index)
		return
	}
	p.block.SetPart(int(part.Index), part.Transfers, hashes)
	p.present.Set(int(part.Index))
	p.progressAt = p.clock.Monotonic()
}

func (p *partialBlock) listMissing() ssz.Bitlist {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	missing := ssz.NewBitlist(p.present.Len())
	for index := range missing.Len() {
		if !p.present.Has(index) {
			missing.Set(index)
		}
	}
	return missing
}

// getResult returns an error if a part was wrong.
func (p *partialBlock) getResult() (isComplete bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.present.Count() == p.present.Len(), p.err
}

// getWait returns how long to wait for further parts, if each may take timeout.
func (p *partialBlock) getWait(timeout time.Duration) time.Duration {
	if isComplete, err := p.getResult(); isComplete || err != nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.progressAt + timeout - p.clock.Monotonic()
}
