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
	maxQueuedFrames    = 64 // SERVE-8
	maxRequestsPerSlot = 4  // SERVE-5
	// maxRunningTasks frames of one signer are handled at once. Past that, reading waits.
	maxRunningTasks = 8
	parentWaitSlots = 1.0 / 12
	// keptBlockSlots is how long a block waits for its signature.
	keptBlockSlots = 8
)

// The verdicts of a ConfirmResponse.
const (
	verdictConfirmed uint8 = iota
	verdictMismatch
	verdictCannotTell
)

type frame struct {
	kind  uint8
	parts [][]byte
}

// session is one attached signer.
type session struct {
	port       *Port
	connection *direct.Conn
	groupID    uint64
	queue      chan frame
	submitted  *lru.Cache[types.Vote, struct{}]
	// Port.mutex guards these two.
	reportedState syncer.State
	lastOffered   types.Root
	// The reading goroutine owns these two.
	requestSlot   int64
	requestCounts map[uint8]int

	keptMutex sync.Mutex
	kept      []*types.Block
}

// send never blocks (SERVE-8).
func (s *session) send(kind uint8, parts ...[]byte) {
	select {
	case s.queue <- frame{kind, parts}:
	default:
		s.connection.Close()
	}
}

func (s *session) writeFrames(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case next := <-s.queue:
			if s.connection.Write(next.kind, next.parts...) != nil {
				s.connection.Close()
			}
		}
	}
}

func isSignerKind(kind uint8) bool {
	switch kind {
	case direct.KindVote, direct.KindRoute, direct.KindBuildRequest, direct.KindConfirmRequest, direct.KindPublishHeader, direct.KindPublishBlock:
		return true
	}
	return false
}

// Serve serves a signer until its connection fails.
func (p *Port) Serve(connection *direct.Conn) error {
	_, payload, err := connection.Read(func(kind uint8) bool { return kind == direct.KindAttach })
	if err != nil {
		return err
	}
	attach, err := wire.Decode[types.Attach](payload)
	if err != nil {
		return err
	}
	current := &session{
		port: p, connection: connection, groupID: attach.GroupID, queue: make(chan frame, maxQueuedFrames),
		submitted: limits.NewCache[types.Vote, struct{}](16), requestCounts: map[uint8]int{},
	}
	var tasks sync.WaitGroup
	done, taskSlots := make(chan struct{}), make(chan struct{}, maxRunningTasks)
	go current.writeFrames(done)
	unlock := p.lock()
	p.sessions[current] = true
	unlock()
	defer func() {
		unlock := p.lock()
		delete(p.sessions, current)
		unlock()
		tasks.Wait()
		close(done)
		current.editKept(func([]*types.Block) []*types.Block { return nil })
	}()
	p.node.UpdateSubscriptions()
	unlock = p.lock()
	p.sendStatus(current)
	unlock()
	for {
		kind, payload, err := connection.Read(isSignerKind)
		if err != nil {
			return err
		}
		task, err := current.decodeTask(kind, payload)
		if err != nil {
			return err
		}
		taskSlots <- struct{}{}
		tasks.Go(func() {
			task()
			<-taskSlots
		})
	}
}

func makeTask[T any](payload []byte, handle func(*T)) (func(), error) {
	message, err := wire.Decode[T](payload)
	return func() { handle(message) }, err
}

// decodeTask returns the work that a frame asks for.
func (s *session) decodeTask(kind uint8, payload []byte) (func(), error) {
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
		// The block follows the 4-byte offset of its only field.
		return makeTask(payload, func(request *types.ConfirmRequest) { s.confirmBlock(&request.Block, payload[4:], isAllowed) })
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
		task, err = makeTask(payload, func(signed *types.SignedBlock) { s.publishBlock(types.NewBlock(signed, payload)) })
	}
	if !isReady {
		task = func() {}
	}
	return task, err
}

// buildBlock implements SERVE-4.
func (s *session) buildBlock(slot uint64, isAllowed bool) {
	p := s.port
	const fixedBytes, elementOffset = 12, 4
	response := [][]byte{binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, slot), fixedBytes)}
	if distance := int64(slot) - p.getClockSlot(); isAllowed && slot < types.MaxSlot && distance >= -1 && distance <= 1 {
		proposal, err := p.chain.PrepareProposal(slot)
		if err == nil && proposal.Parent.Committee.GetProposer(p.chain.GenesisRoot, slot).GroupID == s.groupID {
			block := p.node.BuildBlock(proposal)
			s.keep(block)
			response = append(response, binary.LittleEndian.AppendUint32(nil, elementOffset), block.Encoded)
		}
	}
	s.send(direct.KindBuildResponse, response...)
}

// confirmBlock implements SERVE-5.
func (s *session) confirmBlock(signed *types.SignedBlock, encoded []byte, isAllowed bool) {
	p := s.port
	response := &types.ConfirmResponse{BlockRoot: types.ComputeRoot(&signed.Header), Verdict: verdictCannotTell}
	if isAllowed {
		block := types.NewBlock(signed, encoded)
		p.node.WaitForBlock(block.Header.ParentRoot, p.chain.GetDuration(parentWaitSlots))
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

func (s *session) editKept(edit func([]*types.Block) []*types.Block) {
	s.keptMutex.Lock()
	defer s.keptMutex.Unlock()
	previousCount := len(s.kept)
	s.kept = edit(s.kept)
	s.port.keptCount.Add(int64(len(s.kept) - previousCount))
}

// keep implements the first sentence of SERVE-6.
func (s *session) keep(block *types.Block) {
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
func (s *session) expireKept() {
	s.editKept(func(kept []*types.Block) []*types.Block {
		if len(kept) > 0 && s.port.chain.IsOlderThan(kept[0].Header.Slot, keptBlockSlots, s.port.clock.Now()) {
			return nil
		}
		return kept
	})
}

func (s *session) publishKept(signed *types.SignedBlockHeader) {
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
	if s.port.chain.GetEntry(found.Root) != nil {
		s.editKept(func(kept []*types.Block) []*types.Block {
			return slices.DeleteFunc(kept, func(block *types.Block) bool { return block.Root == found.Root })
		})
	}
}

// publishBlock implements the rest of SERVE-6.
func (s *session) publishBlock(block *types.Block) {
	p := s.port
	if nextSlot := p.getClockSlot() + 1; int64(block.Header.Slot) == nextSlot {
		time.Sleep(p.chain.GetSlotStart(nextSlot).Sub(p.clock.Now()) - (types.ClockToleranceMs-1)*time.Millisecond)
	}
	if p.isReady() {
		p.node.SubmitBlock(block)
	}
}
