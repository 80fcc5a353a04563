package pool

import (
	"encoding/binary"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxHeldChainTags = 1 << 20
	// predecessorBatchTransfers bounds the working memory of holdPredecessors.
	predecessorBatchTransfers = 16384
)

// getChainTag identifies the transfer that a sender's next one must continue. It is never 0.
func (s *submission) getChainTag(sender uint64) uint32 {
	_, previousHash := s.getExpected(sender, s.Head.GetAccount(sender))
	return binary.LittleEndian.Uint32(previousHash[:]) | 1
}

// isChainHeld reports whether all of a sender's unfinalized transfers up to the end of its queue are known to be held.
func (s *submission) isChainHeld(sender uint64) bool {
	index := int(sender % maxHeldChainTags)
	return index < len(s.heldChainTags) && s.Head.GetAccount(sender) != nil && s.heldChainTags[index] == s.getChainTag(sender)
}

// trackPredecessors schedules the predecessors of an accepted transfer for holdPredecessors. wasChainHeld is
// the result of isChainHeld before it was submitted.
func (s *submission) trackPredecessors(answer *Answer, wasChainHeld bool) {
	if answer.Err != nil || answer.Status == StatusFinal {
		return
	}
	position := answer.ID.GetPosition()
	if !wasChainHeld {
		s.unheldEnds[position.Sender] = max(s.unheldEnds[position.Sender], min(position.Nonce, s.Head.GetNonce(position.Sender)))
	}
	if answer.Status == StatusPending {
		index := int(position.Sender % maxHeldChainTags)
		s.heldChainTags = append(s.heldChainTags, make([]uint32, max(0, index+1-len(s.heldChainTags)))...)
		s.heldChainTags[index] = s.getChainTag(position.Sender)
	}
}

// holdPredecessors appends to the log the unfinalized transfers of the head's chain that accepted ones continue (HOLD-5).
func (s *submission) holdPredecessors() error {
	var positions []types.Position
	for _, sender := range slices.Sorted(maps.Keys(s.unheldEnds)) {
		for nonce := s.Finalized.GetNonce(sender); nonce < s.unheldEnds[sender]; nonce++ {
			if len(positions) == predecessorBatchTransfers {
				if err := s.holdPositions(positions); err != nil {
					return err
				}
				positions = positions[:0]
			}
			positions = append(positions, types.Position{Sender: sender, Nonce: nonce})
		}
	}
	return s.holdPositions(positions)
}

func (s *submission) holdPositions(positions []types.Position) error {
	inclusions, err := s.FindTransfers(positions)
	if err != nil {
		return err
	}
	ids := make([]types.TransferID, len(positions))
	for index, position := range positions {
		inclusion := inclusions[position]
		if inclusion == nil {
			return history.NewIndexError(position)
		}
		ids[index] = types.NewTransferID(&inclusion.Transfer, inclusion.Hash)
	}
	held, err := s.findHeld(ids)
	for _, id := range ids {
		if held[id] == nil { // The sender's key may have changed since its block.
			s.log.Append(&inclusions[id.GetPosition()].Transfer, &types.EdKey{})
		}
	}
	return err
}
