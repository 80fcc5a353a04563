package checker

import (
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// extendFeeds adds a finalized block to what each recorded feed must have had (API-FEED-1).
func (a *audit) extendFeeds(block *types.SignedBlock, accounts []types.Account) {
	for feedIndex := range a.expectedFeeds {
		feed, slot := &a.expectedFeeds[feedIndex], block.Header.Position.Unreviewed()
		for index, signed := range block.Body.Transfers {
			if slot > feed.EndSlot || slot == feed.EndSlot && uint64(index) >= feed.EndIndex {
				break
			}
			transfer, result := signed.Transfer, block.Body.Results[index]
			hasRecipient := result != types.ResultExpired && result != types.ResultUnknownRecipient
			if accounts[transfer.Sender].Member == feed.Member || hasRecipient && accounts[transfer.Recipient].Member == feed.Member {
				status, _ := types.DescribeResult(result)
				feed.AddItem(transfer, status, slot)
			}
		}
	}
}

func newExpectedFeeds(recorded []recording.Feed) (feeds []recording.Feed) {
	for _, feed := range recorded {
		feeds = append(feeds, recording.Feed{Member: feed.Member, EndSlot: feed.EndSlot, EndIndex: feed.EndIndex})
	}
	return feeds
}

// checkFeeds tests that each feed is exact, and that it kept up with the chain.
func (a *audit) checkFeeds() {
	lastSlot := a.finalized[len(a.finalized)-1].header.Position.Unreviewed()
	for index, feed := range a.Manifest.Feeds {
		a.count(Transfers)
		if expected := a.expectedFeeds[index]; feed != expected {
			a.fail(Transfers, "the feed of member=%d has item_count=%d digest=%s, expected %d and %s (API-FEED-1)", feed.Member, feed.ItemCount, feed.Digest, expected.ItemCount, expected.Digest)
		}
		if feed.EndSlot+maxStaleSlots+a.config.SlotsPerCheckpoint < lastSlot {
			a.fail(Transfers, "the feed of member=%d ends at slot=%d, expected it near the last finalized slot=%d", feed.Member, feed.EndSlot, lastSlot)
		}
	}
}
