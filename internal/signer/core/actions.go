package core

import (
	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// Action is one of Dial, Close, Send, Persist, LogSignature and Stop. If Persist or LogSignature
// fails, the caller must execute no further action and discard the Core (SIGNER-RECORD-1).
type Action interface{ isAction() }

// Dial starts a connection. The caller reports the outcome with HandleConnected or HandleDisconnected.
type Dial struct{ Node int }

// Close ends a connection or cancels its Dial. The caller reports no further event of that connection.
type Close struct{ Node int }

// Send queues a message on each node's connection.
type Send struct {
	Nodes   []int
	Message direct.Message
}

// Persist puts the record on stable storage before the next action.
type Persist struct {
	Record protection.Record
	// IsForSignature is true for a block or a vote, and false for the fence.
	IsForSignature bool
	// IsEarlyLock is true for the lock that precedes a finalize vote (SIGNER-LOCK-1).
	IsEarlyLock bool
}

// LogSignature records a signature that a later Send releases (SIGNER-LOG-1). Either Header or Vote is set.
type LogSignature struct {
	Header *types.SignedBlockHeader
	Vote   *types.SignedVote
	// VotedHeader is set for a block vote.
	VotedHeader *types.BlockHeader
	// Nodes are those whose reports caused the signature.
	Nodes []int
}

// Stop reports that another copy of this signer is running (SIGNER-DUPLICATE-1). No action follows it.
type Stop struct {
	// Vote is the other copy's.
	Vote types.SignedVote
}

func (Dial) isAction()         {}
func (Close) isAction()        {}
func (Send) isAction()         {}
func (Persist) isAction()      {}
func (LogSignature) isAction() {}
func (Stop) isAction()         {}

func (c *Core) emitAction(action Action) { c.actions = append(c.actions, action) }

// persistForSignature precedes a block or a block vote. A slot's later segments mostly leave the record as it is, and need no fsync.
func (c *Core) persistForSignature() {
	if c.protection.Record != c.storedRecord {
		c.persistRecord(Persist{IsForSignature: true})
	}
}

func (c *Core) persistRecord(action Persist) {
	c.storedRecord, action.Record = c.protection.Record, c.protection.Record
	c.emitAction(action)
}

func (c *Core) sendMessage(message direct.Message, recipients ...*connection) {
	if len(recipients) > 0 {
		c.emitAction(Send{Nodes: listNodeIndices(recipients), Message: message})
	}
}

func listNodeIndices(connections []*connection) []int {
	indices := make([]int, len(connections))
	for index, conn := range connections {
		indices[index] = conn.node
	}
	return indices
}
