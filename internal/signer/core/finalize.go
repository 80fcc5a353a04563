package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxCertifiedCount reports are kept for each node. Only one for the current slot or the next can cause a lock.
const maxCertifiedCount = 8

func (conn *connection) addCertified(certified *direct.Certified) error {
	if certified.Position.Unreviewed() >= types.MaxSlot {
		return fmt.Errorf("SERVE-9: certified slot=%d, expected less than %d", certified.Position.Unreviewed(), types.MaxSlot)
	}
	if len(conn.certified) == maxCertifiedCount {
		conn.certified = slices.Delete(conn.certified, 0, 1)
	}
	conn.certified = append(conn.certified, *certified)
	return nil
}

func hasSentCertified(conn *connection) bool { return len(conn.certified) > 0 }

// getCertifiedSlot returns the slot of the node's latest Certified, or 0.
func (conn *connection) getCertifiedSlot() uint64 {
	if !hasSentCertified(conn) {
		return 0
	}
	return conn.certified[len(conn.certified)-1].Position.Unreviewed()
}

// findReachedCertifiedSlot returns the highest slot that the required clients have each reached, so
// that one client cannot raise the fence's lock above every real certificate.
func (c *Core) findReachedCertifiedSlot(usable []*connection) (highestSlot uint64) {
	for _, conn := range usable {
		slot := conn.getCertifiedSlot()
		if c.hasRequiredClients(filterConnections(usable, func(other *connection) bool { return other.getCertifiedSlot() >= slot })) {
			highestSlot = max(highestSlot, slot)
		}
	}
	return highestSlot
}

// lockEarly locks on the certificate of the latest vote (SIGNER-LOCK-1). After two thirds of the slot
// the next proposer may lack that certificate, and the lock would refuse its block.
func (c *Core) lockEarly(usable []*connection) {
	if len(c.blockVotes) == 0 {
		return
	}
	data := &c.blockVotes[len(c.blockVotes)-1].Vote.Data
	if 3*(c.now.UnixMs-c.config.Chain.SlotStartMs(data.Position.Unreviewed())) >= 2*c.slotMs {
		return
	}
	certified := direct.Certified{Position: data.Position, BlockRoot: data.BlockRoot}
	witnesses := filterConnections(usable, func(conn *connection) bool { return slices.Contains(conn.certified, certified) })
	if !c.hasRequiredClients(witnesses) {
		return
	}
	isLocked := c.protection.RecordEarlyLock(certified.Position.Unreviewed(), certified.BlockRoot)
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
	signed := c.signVote(vote.Encode(), witnesses)
	c.activity.FinalizeVotes.recordSlot(vote.Position.Unreviewed())
	for _, conn := range witnesses {
		c.submitVote(signed, conn)
	}
}

// PrecomputeFinalizeVote computes the signature of the latest block vote's finalize vote while the
// network forms the certificate. It stays in memory: only castFinalizeVote releases it, so the call
// is optional and changes no action.
func (c *Core) PrecomputeFinalizeVote() {
	open := c.protection.Open
	isLatestVoteOpen := len(open) > 0 && open[len(open)-1].Position.Unreviewed() == c.protection.LastVoteSlot
	if isLatestVoteOpen && slices.ContainsFunc(c.connections, hasSentCertified) {
		c.computeVoteSignature(open[len(open)-1].Encode())
	}
}
