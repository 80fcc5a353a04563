package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxCertifiedCount reports are kept for each node. Only one for the signer's latest vote can cause a lock.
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

// findReachedPosition returns the latest position that the required clients have each reached, so that
// one client cannot move it, such as the fence's lock above every real certificate.
func (c *Core) findReachedPosition(usable []*connection, getPosition func(*connection) types.Position) (latest types.Position) {
	for _, conn := range usable {
		position := getPosition(conn)
		if c.hasRequiredClients(filterConnections(usable, func(other *connection) bool { return !getPosition(other).IsBefore(position) })) {
			latest = types.MaxPosition(latest, position)
		}
	}
	return latest
}

// lockEarly locks on the certificate of the latest vote (SIGNER-LOCK-1).
func (c *Core) lockEarly(usable []*connection) {
	voted := c.protection.LastVote
	// While blocks are spaced out, the next builder gets even a late certificate (SIGNER-BLOCK-4).
	isLate := !c.isLockTimely(voted.Position)
	if isLate && c.getProposalInterval() == 1 {
		return
	}
	witnesses := listCertifiers(usable, voted)
	if !c.hasRequiredClients(witnesses) {
		return
	}
	isLocked := c.protection.RecordEarlyLock(voted)
	if isLocked {
		c.isLockLate = isLate
		c.persistRecord(Persist{IsForSignature: true, IsEarlyLock: true})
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
