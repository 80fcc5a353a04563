package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxCertifiedCount reports are kept for each node. Only one for the current slot or the next can cause a lock.
const maxCertifiedCount = 8

func (conn *connection) addCertified(certified *direct.Certified) error {
	if certified.Position.Encode() >= types.MaxSlot {
		return fmt.Errorf("SERVE-9: certified slot=%d, expected less than %d", certified.Position, types.MaxSlot)
	}
	if len(conn.certified) == maxCertifiedCount {
		conn.certified = slices.Delete(conn.certified, 0, 1)
	}
	conn.certified = append(conn.certified, *certified)
	return nil
}

func hasSentCertified(conn *connection) bool { return len(conn.certified) > 0 }

// getCertifiedPosition returns the position of the node's latest Certified, or the genesis block's.
func (conn *connection) getCertifiedPosition() types.Position {
	if !hasSentCertified(conn) {
		return types.Position{}
	}
	return conn.certified[len(conn.certified)-1].Position
}

// findReachedCertifiedPosition returns the latest position that the required clients have each reached, so
// that one client cannot raise the fence's lock above every real certificate.
func (c *Core) findReachedCertifiedPosition(usable []*connection) (latest types.Position) {
	for _, conn := range usable {
		position := conn.getCertifiedPosition()
		if c.hasRequiredClients(filterConnections(usable, func(other *connection) bool { return !other.getCertifiedPosition().IsBefore(position) })) {
			latest = types.MaxPosition(latest, position)
		}
	}
	return latest
}

// lockEarly locks on the certificate of the latest vote (SIGNER-LOCK-1). After two thirds of the slot
// the next proposer may lack that certificate, and the lock would refuse its block.
func (c *Core) lockEarly(usable []*connection) {
	if len(c.blockVotes) == 0 {
		return
	}
	data := &c.blockVotes[len(c.blockVotes)-1].Vote.Data
	if 3*(c.now.UnixMs-c.config.Chain.SlotStartMs(data.Position.GetSlot())) >= 2*c.slotMs {
		return
	}
	certified := direct.Certified{Position: data.Position, BlockRoot: data.BlockRoot}
	witnesses := filterConnections(usable, func(conn *connection) bool { return slices.Contains(conn.certified, certified) })
	if !c.hasRequiredClients(witnesses) {
		return
	}
	isLocked := c.protection.RecordEarlyLock(protection.BlockID{Position: certified.Position, Root: certified.BlockRoot})
	if isLocked {
		c.emit(Persist{Record: c.protection.Record, IsForSignature: true, IsEarlyLock: true})
		c.castFinalizeVote(usable, witnesses)
	}
}

// castFinalizeVote signs the finalize vote that the lock allows, if any (SIGNER-FINALIZE-1). The
// signer has no state: that nodes send Certified is how it knows that the chain is at version 2.
func (c *Core) castFinalizeVote(usable, witnesses []*connection) {
	if !c.hasRequiredClients(filterConnections(usable, hasSentCertified)) {
		return
	}
	vote, isDue := c.protection.TakeLockedVote()
	if !isDue {
		return
	}
	signed := c.signVote(vote.Encode(), nil, witnesses)
	c.activity.FinalizeVotes.recordSlot(vote.Position.GetSlot())
	for _, conn := range witnesses {
		c.submitVote(signed, conn)
	}
}

// PrecomputeFinalizeVote computes the signature of the latest block vote's finalize vote while the
// network forms the certificate. It stays in memory: only castFinalizeVote releases it, so the call
// is optional and changes no action.
func (c *Core) PrecomputeFinalizeVote() {
	open := c.protection.Open
	isLatestVoteOpen := len(open) > 0 && open[len(open)-1].Position == c.protection.LastVote.Position
	if isLatestVoteOpen && slices.ContainsFunc(c.connections, hasSentCertified) {
		c.computeVoteSignature(open[len(open)-1].Encode())
	}
}
