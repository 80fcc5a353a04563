package checker

import (
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// extendFeeds adds a finalized block to what each recorded feed must have had (API-FEED-1).
func (a *audit) extendFeeds(block *types.SignedBlock, accounts []types.Account) {
	for feedIndex := range a.expectedFeeds {
		feed, position := &a.expectedFeeds[feedIndex], block.Header.Position
		order := position.Compare(types.DecodePosition(feed.EndPosition))
		for index, signed := range block.Body.Transfers {
			if order > 0 || order == 0 && uint64(index) >= feed.EndIndex {
				break
			}
			transfer, result := signed.Transfer, block.Body.Results[index]
			if accounts[transfer.Sender].Member == feed.Member || isInRecipientFeed(result) && accounts[transfer.Recipient].Member == feed.Member {
				status, _ := types.DescribeResult(result)
				feed.AddItem(transfer, status, position.GetSlot())
			}
		}
	}
}

// isInRecipientFeed has the numbers of API-FEED-1, and not the SDK's predicate: the SDK read the feed that is being checked.
func isInRecipientFeed(result uint8) bool {
	return result == 0 || result == 2 || result == 4 || result == 7
}

func newExpectedFeeds(recorded []recording.Feed) (feeds []recording.Feed) {
	for _, feed := range recorded {
		feeds = append(feeds, recording.Feed{Member: feed.Member, EndPosition: feed.EndPosition, EndIndex: feed.EndIndex})
	}
	return feeds
}

// checkFeeds tests that each feed is exact, and that it kept up with the chain.
func (a *audit) checkFeeds() {
	lastSlot := a.finalized[len(a.finalized)-1].header.Position.GetSlot()
	for index, feed := range a.Manifest.Feeds {
		a.countObservation(Transfers)
		if expected := a.expectedFeeds[index]; feed != expected {
			a.addViolation(Transfers, "the feed of member=%d has item_count=%d digest=%s, expected %d and %s (API-FEED-1)",
				feed.Member, feed.ItemCount, feed.Digest, expected.ItemCount, expected.Digest)
		}
		if endSlot := types.DecodePosition(feed.EndPosition).GetSlot(); endSlot+maxStaleSlots+a.config.SlotsPerCheckpoint < lastSlot {
			a.addViolation(Transfers, "the feed of member=%d ends at slot=%d, expected it near the last finalized slot=%d", feed.Member, endSlot, lastSlot)
		}
	}
}
