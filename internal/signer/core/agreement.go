package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	reportLifetimeSlots = 8
	// maxReportCount bounds one connection's reports to about 160 KiB. Of a correct node's, about
	// one for each slot is kept, except while it catches up.
	maxReportCount = 64
)

// report is a header that one node has reported, by a status or an offer.
type report struct {
	header types.BlockHeader
	timeMs int64
	offer  *direct.Offer // nil if only a status had the header
	// isVoteSubmitted is true once the signer's vote for offer has gone to this node.
	isVoteSubmitted bool
}

// checkHeader refuses a header that no valid block has, so that its slots are safe to add to and to persist.
func checkHeader(header *types.BlockHeader) error {
	position, justified := header.Position, header.JustifiedPosition
	if max(position.Encode(), justified.Encode()) >= types.MaxSlot || justified != (types.Position{}) && !justified.IsBefore(position) {
		return fmt.Errorf("SIGNER-AGREE-1: header has slot=%d and justified_slot=%d, expected the second before the first, and both below %d",
			position, justified, types.MaxSlot)
	}
	return nil
}

func newProtectionBlock(offer *direct.Offer) *protection.Block {
	return &protection.Block{Rank: offer.Header.Rank(), Root: offer.Data.BlockRoot, ParentRoot: offer.Header.ParentRoot,
		SetsRoot: offer.Data.SetsRoot, RecentRoots: &offer.RecentRoots}
}

// hashedRecentRoots is a recent_roots vector with its root.
type hashedRecentRoots struct {
	roots [types.RecentRootCount]types.Root
	root  types.Root
}

// hashRecentRoots caches its latest result, since every node offers the same vector with each segment of a slot.
func (c *Core) hashRecentRoots(roots *[types.RecentRootCount]types.Root) types.Root {
	if c.cachedRecentRoots == nil || c.cachedRecentRoots.roots != *roots {
		c.cachedRecentRoots = &hashedRecentRoots{*roots, ssz.HashTreeRoot(roots)}
	}
	return c.cachedRecentRoots.root
}

// checkOffer compares an offer with its header (SIGNER-AGREE-1). Two offers that pass it are
// byte-identical if their data are equal, because block_root commits to everything else.
func (c *Core) checkOffer(offer *direct.Offer) error {
	header := &offer.Header
	if err := checkHeader(header); err != nil {
		return err
	}
	if root := c.hashRecentRoots(&offer.RecentRoots); root != header.RecentRootsRoot {
		return fmt.Errorf("SIGNER-AGREE-1: root(recent_roots)=%s, expected the header's %s", root, header.RecentRootsRoot)
	}
	expected := types.VoteData{Position: header.Position, BlockRoot: header.Root(), SetsRoot: header.SetsRoot,
		Source: types.Justified{Position: header.JustifiedPosition, Root: offer.Data.Source.Root}}
	// The header determines source.root only while recent_roots reaches its boundary (STF-CERT-7).
	if root, isKnown := newProtectionBlock(offer).FindCheckpoint(header.JustifiedPosition, c.config.Chain.SlotsPerCheckpoint); isKnown {
		expected.Source.Root = root
	}
	if offer.Data != expected {
		return fmt.Errorf("SIGNER-AGREE-1: offer has data=%+v, expected %+v", offer.Data, expected)
	}
	return nil
}

func (c *Core) handleOffer(conn *connection, offer *direct.Offer) error {
	if offer.Header.Position == (types.Position{}) {
		return nil // STF-VOTE-1: the genesis block has no vote data.
	}
	if err := c.checkOffer(offer); err != nil {
		return err
	}
	reported := c.addReport(conn, &offer.Header)
	// A node repeats an offer when it becomes ready again, and may have dropped the vote meanwhile.
	reported.offer, reported.isVoteSubmitted = offer, false
	return nil
}

// addReport makes header the node's newest report.
func (c *Core) addReport(conn *connection, header *types.BlockHeader) *report {
	reported := conn.findReport(header)
	if reported == nil {
		reported = &report{header: *header}
	}
	reported.timeMs = c.now.MonotonicMs
	conn.reports = append(slices.DeleteFunc(conn.reports, func(other *report) bool { return other == reported }), reported)
	if len(conn.reports) > maxReportCount {
		conn.reports = slices.Delete(conn.reports, 0, 1)
	}
	return reported
}

func (conn *connection) findReport(header *types.BlockHeader) *report {
	for _, reported := range slices.Backward(conn.reports) {
		if reported.header == *header {
			return reported
		}
	}
	return nil
}

// findOffer returns the node's report of the offer with this data, or nil.
func (conn *connection) findOffer(data *types.VoteData) *report {
	for _, reported := range slices.Backward(conn.reports) {
		if reported.offer != nil && reported.offer.Data == *data {
			return reported
		}
	}
	return nil
}

func (c *Core) hasReportedAgreedHead(conn *connection) bool {
	return c.agreedHead != nil && conn.findReport(c.agreedHead) != nil
}

// isReportExpired keeps what each event scans short: a slot's initial block stands for its finalized segments.
// Every status renews the head's report, so a usable node's latest header does not expire by age.
func (c *Core) isReportExpired(reported *report) bool {
	position := reported.header.Position
	isSuperseded := !position.IsInitial() && position.IsBefore(c.pacing.finalized) && position.IsBefore(c.protection.LastVote.Position)
	return isSuperseded || c.now.MonotonicMs-reported.timeMs > reportLifetimeSlots*c.slotMs
}

// updateAgreement expires reports and finds the best-ranked agreed header (SIGNER-AGREE-1).
func (c *Core) updateAgreement(usable []*connection) {
	for _, conn := range c.connections {
		conn.reports = slices.DeleteFunc(conn.reports, c.isReportExpired)
	}
	c.agreedHead = nil
	for _, conn := range usable {
		for _, reported := range slices.Backward(conn.reports) {
			header := &reported.header
			if c.agreedHead != nil && !header.Outranks(*c.agreedHead) {
				continue
			}
			if c.hasRequiredClients(filterConnections(usable, func(other *connection) bool { return other.findReport(header) != nil })) {
				c.agreedHead = header
			}
		}
	}
}

// findAgreedOffer returns the preferred one of the agreed offers that are eligible, with the nodes that agree on it, or nil.
func (c *Core) findAgreedOffer(
	isEligible func(*direct.Offer) bool, isPreferred func(header, other *types.BlockHeader) bool,
) (best *direct.Offer, bestWitnesses []*connection) {
	usable := c.listUsableConnections()
	for _, conn := range usable {
		for _, reported := range conn.reports {
			offer := reported.offer
			if offer == nil || !isEligible(offer) || best != nil && !isPreferred(&offer.Header, &best.Header) {
				continue
			}
			witnesses := filterConnections(usable, func(other *connection) bool { return other.findOffer(&offer.Data) != nil })
			if c.hasRequiredClients(witnesses) {
				best, bestWitnesses = offer, witnesses
			}
		}
	}
	return best, bestWitnesses
}

func isRankedHigher(header, other *types.BlockHeader) bool { return header.Outranks(*other) }
