package signerport

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxRequestsPerSlot = 4 // SERVE-5
	parentWaitSlots    = 1.0 / 12
	// keptBlockSlots is how long a block waits for its signature.
	keptBlockSlots = 8
)

// The verdicts of a ConfirmResponse.
const (
	verdictConfirmed uint8 = iota
	verdictMismatch
	verdictCannotTell
)

// Session is one attached signer.
type Session struct {
	port      *Port
	groupID   uint64
	send      func(kind uint8, parts ...[]byte)
	submitted *lru.Cache[types.Vote, struct{}]
	// Port.mutex guards these three.
	reportedState syncer.State
	lastOffered   types.Root
	needsSubnet   bool
	// The reading goroutine owns these two.
	requestSlot   int64
	requestCounts map[uint8]int

	keptMutex sync.Mutex
	kept      []*types.Block
}

// Attach starts the session of a signer, given its Attach frame. send must not block.
func (p *Port) Attach(payload []byte, send func(kind uint8, parts ...[]byte)) (*Session, error) {
	attach, err := wire.Decode[types.Attach](payload)
	if err != nil {
		return nil, err
	}
	current := &Session{
		port: p, send: send, groupID: attach.GroupID, submitted: limits.NewCache[types.Vote, struct{}](16), requestCounts: map[uint8]int{},
	}
	unlock := p.lock()
	p.sessions = append(p.sessions, current)
	unlock()
	p.node.UpdateSubscriptions()
	defer p.lock()()
	p.sendStatus(current)
	return current, nil
}

// Detach ends a session after its tasks have returned.
func (s *Session) Detach() {
	defer s.port.lock()()
	s.port.sessions = slices.DeleteFunc(s.port.sessions, func(other *Session) bool { return other == s })
	s.editKept(func([]*types.Block) []*types.Block { return nil })
}

func makeTask[T any](payload []byte, handle func(*T)) (func(), error) {
	message, err := wire.Decode[T](payload)
	return func() { handle(message) }, err
}

// DecodeTask returns the work that a frame from the signer asks for. Calls must not overlap; the tasks may.
func (s *Session) DecodeTask(kind uint8, payload []byte) (func(), error) {
	if slot := s.port.getClockSlot(); slot != s.requestSlot {
		s.requestSlot = slot
		clear(s.requestCounts)
	}
	s.requestCounts[kind]++
	isReady := s.port.isReady()
	isAllowed := isReady && s.requestCounts[kind] <= maxRequestsPerSlot
	var task func()
	var err error
	switch kind {
	case direct.KindBuildRequest:
		return makeTask(payload, func(request *types.BuildRequest) { s.buildBlock(request.Slot, isAllowed) })
	case direct.KindConfirmRequest:
		request, err := types.ViewConfirmRequest(payload)
		return func() { s.confirmBlock(&request.Block, payload[types.ConfirmRequestFixedBytes:], isAllowed) }, wire.MarkInvalid(err)
	case direct.KindVote:
		task, err = makeTask(payload, func(vote *types.SignedVote) {
			s.submitted.Add(vote.Vote, struct{}{})
			s.port.node.SubmitVote(vote)
		})
	case direct.KindRoute:
		task, err = makeTask(payload, func(*types.SignedRoute) { s.port.node.SubmitRoute(payload) })
	case direct.KindPublishHeader:
		task, err = makeTask(payload, s.publishKept)
	default:
		signed, decodeErr := types.ViewBlock(payload)
		task, err = func() { s.publishBlock(types.NewBlock(signed, payload)) }, wire.MarkInvalid(decodeErr)
	}
	if !isReady {
		task = func() {}
	}
	return task, err
}

// buildBlock implements SERVE-4.
func (s *Session) buildBlock(slot uint64, isAllowed bool) {
	p := s.port
	const fixedBytes, elementOffset = 12, 4
	response := [][]byte{binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, slot), fixedBytes)}
	if distance := int64(slot) - p.getClockSlot(); isAllowed && slot < types.MaxSlot && distance >= -1 && distance <= 1 {
		proposal, err := p.chain.PrepareProposal(slot)
		if err == nil && proposal.Parent.Committee.GetProposer(p.chain.Network.GenesisRoot, slot).GroupID == s.groupID {
			block := p.node.BuildBlock(proposal)
			s.keep(block)
			response = append(response, binary.LittleEndian.AppendUint32(nil, elementOffset), block.Encoded)
		}
	}
	s.send(direct.KindBuildResponse, response...)
}

// confirmBlock implements SERVE-5.
func (s *Session) confirmBlock(signed *types.SignedBlock, encoded []byte, isAllowed bool) {
	p := s.port
	response := &types.ConfirmResponse{BlockRoot: types.ComputeRoot(&signed.Header), Verdict: verdictCannotTell}
	if isAllowed {
		block := types.NewBlock(signed, encoded)
		p.node.WaitForBlock(block.Header.ParentRoot, p.chain.Network.GetDuration(parentWaitSlots))
		if err := p.chain.Confirm(block); err == nil {
			response.Verdict = verdictConfirmed
			s.keep(block)
		} else if types.GetCode(err) != "unknown_parent" {
			response.Verdict = verdictMismatch
			p.logger.Warn("a block to confirm fails the transition", "slot", block.Header.Slot, "error", err)
		}
	}
	s.send(direct.KindConfirmResponse, types.Encode(response))
}

func (s *Session) editKept(edit func([]*types.Block) []*types.Block) {
	s.keptMutex.Lock()
	defer s.keptMutex.Unlock()
	previousCount := len(s.kept)
	s.kept = edit(s.kept)
	s.port.keptCount.Add(int64(len(s.kept) - previousCount))
}

// keep implements the first sentence of SERVE-6.
func (s *Session) keep(block *types.Block) {
	s.editKept(func(kept []*types.Block) []*types.Block {
		if len(kept) > 0 && kept[0].Header.Slot != block.Header.Slot {
			kept = nil
		}
		if len(kept) == 2*maxRequestsPerSlot {
			kept = kept[1:]
		}
		if s.port.keptCount.Load() >= maxKeptBlocks {
			return kept
		}
		return append(kept, block)
	})
}

// expireKept drops blocks that are too old to be published.
func (s *Session) expireKept() {
	s.editKept(func(kept []*types.Block) []*types.Block {
		if len(kept) > 0 && s.port.chain.Network.IsOlderThan(kept[0].Header.Slot, keptBlockSlots, s.port.clock.Now()) {
			return nil
		}
		return kept
	})
}

func (s *Session) publishKept(signed *types.SignedBlockHeader) {
	var found *types.Block
	s.editKept(func(kept []*types.Block) []*types.Block {
		for _, block := range kept {
			if block.Header == signed.Header {
				found = block
			}
		}
		return kept
	})
	if found == nil {
		return
	}
	s.publishBlock(found.WithSignature(signed.Signature))
	if s.port.chain.Tree.GetEntry(found.Root) != nil {
		s.editKept(func(kept []*types.Block) []*types.Block {
			return slices.DeleteFunc(kept, func(block *types.Block) bool { return block.Root == found.Root })
		})
	}
}

// publishBlock implements the rest of SERVE-6.
func (s *Session) publishBlock(block *types.Block) {
	p := s.port
	if nextSlot := p.getClockSlot() + 1; int64(block.Header.Slot) == nextSlot {
		<-p.clock.After(p.chain.Network.GetSlotStart(nextSlot).Sub(p.clock.Now()) - (types.ClockToleranceMs-1)*time.Millisecond)
	}
	if p.isReady() {
		p.node.SubmitBlock(block)
	}
}
