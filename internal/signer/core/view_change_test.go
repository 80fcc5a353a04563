package core

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

// These tests run SEGMENT-VIEW-1 and spec/polls.md with seven signers. They assume no particular timeout.

// maxFailoverMs is the target for the pause after a proposer's failure.
const maxFailoverMs = 3000

func getPosition(view, number uint64) types.Position {
	return types.NewSegmentPosition(streamingSlot, view, number)
}

// streamSegments returns the proposer's segment of that number once it is final.
func (c *cluster) streamSegments(number uint64) *signertest.Block {
	c.t.Helper()
	return c.waitForFinalized(getPosition(0, number), c.getTimeMs(streamingSlot+1, 0))
}

// requireFailover waits until the backup of view has finalized its view change and the next segment.
func (c *cluster) requireFailover(view uint64) *signertest.Block {
	c.t.Helper()
	viewChange := c.waitForFinalized(getPosition(view, 1), c.nowMs+maxFailoverMs)
	if viewChange.Header.Position != getPosition(view, 1) {
		c.t.Fatalf("position=%v is finalized, expected %v", viewChange.Header.Position, getPosition(view, 1))
	}
	c.waitForFinalized(getPosition(view, 2), c.nowMs+2*testIntervalMs)
	return viewChange
}

// requireNextSlotIsFinal checks that a fault has cost no more than the rest of its slot.
func (c *cluster) requireNextSlotIsFinal() {
	c.t.Helper()
	c.waitForFinalized(types.NewSegmentPosition(streamingSlot+1, 0, 1), c.getTimeMs(streamingSlot+1, testIntervalMs))
}

// The steps are the request, the confirmation, the record, the log entry and the publication, and then both votes.
func TestProposerKilledAfterEachStepOfASegment(t *testing.T) {
	for _, test := range []struct{ number, actionCount uint64 }{{1, 22}, {3, 14}} {
		for actionCount := range int(test.actionCount) {
			t.Run(fmt.Sprintf("number=%d/action_count=%d", test.number, actionCount), func(t *testing.T) {
				c := newCluster(t)
				c.runUntil(c.getTimeMs(streamingSlot, -clusterStepMs))
				if test.number > 1 {
					c.streamSegments(test.number - 1)
				}
				proposer := c.signers[0]
				proposer.actionsUntilCrash = actionCount + 1
				for proposer.actionsUntilCrash > 0 {
					c.step()
				}
				lastNumber := test.number - 1
				for root := range c.isPublished {
					lastNumber = max(lastNumber, c.blocks[root].Header.Position.GetNumber())
				}
				parent := c.requireFailover(1).Parent.Header.Position
				if lastNumber > 0 && parent != getPosition(0, lastNumber) {
					t.Fatalf("the backup's parent has position=%v, expected the last published segment, number=%d", parent, lastNumber)
				}
			})
		}
	}
}

func answerWithEmptyList(block *signertest.Block) *direct.BuildResponse {
	return &direct.BuildResponse{Slot: block.Header.Position.Encode()}
}

func answerNothing(*signertest.Block) *direct.BuildResponse { return nil }

// The groups that cannot build go on voting.
func TestConnectedGroupsThatCannotBuildAreReplaced(t *testing.T) {
	for name, answer := range map[string]func(*signertest.Block) *direct.BuildResponse{"empty_list": answerWithEmptyList, "no_answer": answerNothing} {
		for view := uint64(1); view < types.ViewCount; view++ {
			t.Run(fmt.Sprintf("%s/view=%d", name, view), func(t *testing.T) {
				c := newCluster(t)
				for _, s := range c.signers[:view] {
					s.answerSegment = answer
				}
				c.streamSegments(1)
				c.requireFailover(view)
			})
		}
	}
}

func TestTwoFailoversInARow(t *testing.T) {
	c := newCluster(t)
	c.streamSegments(2)
	for view := uint64(1); view <= 2; view++ {
		last := c.finalized[len(c.finalized)-1]
		c.killSigner(int(view) - 1)
		if parent := c.requireFailover(view).Parent; parent.Root != last.Root {
			t.Fatalf("view=%d has a parent at position=%v, expected %v", view, parent.Header.Position, last.Header.Position)
		}
	}
}

func TestEarlyBackupDisplacesNoSegment(t *testing.T) {
	c := newCluster(t)
	for number := uint64(1); number <= 6; number++ {
		segment := c.streamSegments(number)
		if segment.Header.Position != getPosition(0, number) {
			t.Fatalf("position=%v is finalized, expected %v", segment.Header.Position, getPosition(0, number))
		}
		c.publishBlock(c.buildBlock(segment, getPosition(1, 1), 1))
	}
}

// The proposer's last segment has a certificate, which reaches some signers before the backup's timeout and the others after it.
func TestLateCertificateAgainstAViewChange(t *testing.T) {
	for _, lateSigners := range [][2]int{{1, 1}, {2, 3}, {2, 6}, {1, 6}} {
		for _, delayMs := range []int64{testIntervalMs, 2000} {
			t.Run(fmt.Sprintf("late_signers=%v/delay_ms=%d", lateSigners, delayMs), func(t *testing.T) {
				c := newCluster(t)
				c.getCertificateDelayMs = func(signer int, block *signertest.Block) int64 {
					if block.Header.Position == getPosition(0, 2) && lateSigners[0] <= signer && signer <= lateSigners[1] {
						return delayMs
					}
					return 0
				}
				c.signers[0].observeSignature = func(entry LogSignature) {
					if entry.Header != nil && entry.Header.Header.Position == getPosition(0, 2) {
						c.signers[0].answerSegment = answerNothing
					}
				}
				c.streamSegments(1)
				deadlineMs := c.nowMs + delayMs + maxFailoverMs
				if parent := c.waitForFinalized(getPosition(1, 1), deadlineMs).Parent.Header.Position; parent != getPosition(0, 2) {
					t.Fatalf("the next block's parent has position=%v, expected the certified %v", parent, getPosition(0, 2))
				}
			})
		}
	}
}

// Across a slot boundary, a view change can orphan a certified segment on which no quorum has locked (bug 1033).
func TestLateCertificateOfThePreviousSlotAgainstAViewChange(t *testing.T) {
	for earlyCount := range clusterSignerCount + 1 {
		t.Run(fmt.Sprintf("early_signer_count=%d", earlyCount), func(t *testing.T) {
			c := newCluster(t)
			last := c.buildLastSegmentBeforeSilentProposer()
			c.getCertificateDelayMs = func(signer int, block *signertest.Block) int64 {
				if block == last && signer < clusterSignerCount-earlyCount {
					return 2000
				}
				return 0
			}
			c.publishBlock(last)
			c.waitForFinalized(getPosition(0, 1), c.getTimeMs(streamingSlot, maxFailoverMs))
			c.requireNextSlotIsFinal()
		})
	}
}

// A slow proposer's segment meets the backup's view change, in both orders and with every split of the voters.
func TestSegmentThatArrivesAroundTheTimeout(t *testing.T) {
	for earlyCount := range clusterSignerCount + 1 {
		t.Run(fmt.Sprintf("early_signer_count=%d", earlyCount), func(t *testing.T) {
			c := newCluster(t)
			c.getBlockDelayMs = func(signer int, block *signertest.Block) int64 {
				if block.Header.Position == getPosition(0, 2) && signer >= earlyCount {
					return 2000
				}
				return 0
			}
			c.streamSegments(1)
			c.waitForFinalized(getPosition(0, 2), c.nowMs+maxFailoverMs)
			c.requireNextSlotIsFinal()
		})
	}
}

// Bug 1001: the proposer is lost during a push, with a second signer, so a quorum needs every survivor.
func TestCutPushIsCompletedAfterALoss(t *testing.T) {
	for holderMask := 1; holderMask < 1<<clusterQuorum; holderMask++ {
		for _, echoMs := range []int64{testIntervalMs, 1500} {
			t.Run(fmt.Sprintf("holder_mask=%05b/echo_ms=%d", holderMask, echoMs), func(t *testing.T) {
				c := newCluster(t)
				c.getBlockDelayMs = func(signer int, block *signertest.Block) int64 {
					if block.Header.Position != getPosition(0, 3) || signer > 0 && holderMask>>(signer-1)&1 == 1 {
						return 0
					}
					return echoMs
				}
				c.streamSegments(2)
				for c.signers[0].core.protection.LastBlock.Position != getPosition(0, 3) {
					c.step()
				}
				c.killSigner(0)
				c.killSigner(clusterSignerCount - 1)
				completed := c.waitForFinalized(getPosition(0, 3), c.nowMs+echoMs+4*testIntervalMs)
				if completed.Header.Position != getPosition(0, 3) {
					t.Fatalf("position=%v is finalized, expected the cut segment", completed.Header.Position)
				}
				c.requireFailover(1)
			})
		}
	}
}

// Bug 1069: a quorum needs signers whose frames take longer than a backup's first attempt.
func TestSlowQuorumKeepsItsSlot(t *testing.T) {
	for _, delayMs := range []int64{200, 400, 600} {
		t.Run(fmt.Sprintf("delay_ms=%d", delayMs), func(t *testing.T) {
			c := newCluster(t)
			c.getFrameDelayMs = func(sender, recipient int) int64 {
				if max(sender, recipient) > 3 {
					return delayMs
				}
				return 0
			}
			c.streamSegments(1)
			c.killSigner(0)
			c.waitForFinalized(getPosition(1, 1), c.getTimeMs(streamingSlot+1, -1))
		})
	}
}

// The first backup is lost after each step of its attempt, and so are the promises that it has collected.
func TestBackupKilledAfterEachStepOfAnAttempt(t *testing.T) {
	for actionCount := 1; actionCount <= 12; actionCount++ {
		t.Run(fmt.Sprintf("action_count=%d", actionCount), func(t *testing.T) {
			c := newCluster(t)
			c.streamSegments(1)
			c.killSigner(0)
			backup := c.signers[1]
			backup.actionsUntilCrash = actionCount
			for backup.actionsUntilCrash > 0 {
				c.step()
			}
			c.waitForFinalized(getPosition(2, 2), c.nowMs+maxFailoverMs)
		})
	}
}

// Blocks, certificates and frames take random times of up to several intervals, so that backups poll beside a working
// proposer and each other. At every step, the votes must leave some segment a quorum.
func TestRandomDelaysNeverSplitTheVotes(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
			drawDelayMs := func(percent int) int64 {
				if random.IntN(100) < percent {
					return random.Int64N(5 * testIntervalMs)
				}
				return 0
			}
			c.getBlockDelayMs = func(int, *signertest.Block) int64 { return drawDelayMs(50) }
			c.getCertificateDelayMs = func(int, *signertest.Block) int64 { return drawDelayMs(10) }
			c.getFrameDelayMs = func(int, int) int64 { return drawDelayMs(25) }
			for c.nowMs < c.getTimeMs(streamingSlot+1, -clusterStepMs) {
				c.step()
				c.requireNoSplit()
			}
		})
	}
}

// requireNoSplit fails if the votes for the children of one block have left none of them a quorum.
func (c *cluster) requireNoSplit() {
	totalCounts, largestCounts := map[types.Root]int{}, map[types.Root]int{}
	for data, voters := range c.voters {
		if parent := c.blocks[data.BlockRoot].Header.ParentRoot; !data.IsFinalize() {
			totalCounts[parent] += len(voters)
			largestCounts[parent] = max(largestCounts[parent], len(voters))
		}
	}
	for parent, totalCount := range totalCounts {
		if otherCount := totalCount - largestCounts[parent]; clusterSignerCount-otherCount < clusterQuorum {
			c.t.Fatalf("position=%v has %d votes for one child and %d for others, expected room for a quorum",
				c.blocks[parent].Header.Position, largestCounts[parent], otherCount)
		}
	}
}

// Three signers get one version of a segment first and four the other, so neither has a quorum.
func TestEquivocationAtEachNumberCostsAtMostItsSlot(t *testing.T) {
	for _, number := range []uint64{1, 2, 5} {
		t.Run(fmt.Sprintf("number=%d", number), func(t *testing.T) {
			c := newCluster(t)
			c.getBlockDelayMs = func(signer int, block *signertest.Block) int64 {
				if block.Header.Position != getPosition(0, number) {
					return 0
				}
				c.publishBlock(c.buildBlock(block.Parent, block.Header.Position, 1))
				return int64((signer+int(block.Header.StateRoot[0]))%2) * testRoundMs
			}
			c.requireNextSlotIsFinal()
			if finalizedCount := uint64(len(c.finalized)); finalizedCount != number {
				t.Fatalf("finalized count=%d, expected the %d earlier segments and the next slot's", finalizedCount, number-1)
			}
		})
	}
}

// A signer's offers arrive in reverse order, and again.
func TestReorderedAndRepeatedOffersGetOneChainOfVotes(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs)
	h.finalizeBlock(h.extendHeadAt(0, 1))
	second := h.extendHeadAt(0, 2)
	third := second.ExtendAt(getPosition(0, 3), second.Header.Position, 0)
	voteCount := len(h.listVotes())
	h.importBlock(third, 0, 1, 2)
	h.requireVoted(third, false)
	for _, block := range []*signertest.Block{second, third, second} {
		h.importBlock(block, 0, 1, 2)
	}
	h.requireVoted(third, true)
	if count := len(h.listVotes()) - voteCount; count != 2 {
		t.Fatalf("vote count=%d, expected 2", count)
	}
}

// The last segment never reaches the backup's signer, and the others certify it.
func TestBackupThatMissedTheLastVoteContinues(t *testing.T) {
	c := newCluster(t)
	last := c.buildLastSegmentBeforeSilentProposer()
	c.getBlockDelayMs = func(signer int, block *signertest.Block) int64 {
		if block == last && signer == 1 {
			return 2 * testSlotMs
		}
		return 0
	}
	c.publishBlock(last)
	c.requireFailover(1)
}

// buildLastSegmentBeforeSilentProposer returns a segment of the slot before streamingSlot.
func (c *cluster) buildLastSegmentBeforeSilentProposer() *signertest.Block {
	for _, node := range c.signers[0].nodes {
		node.build = neverBuild
	}
	parent := c.signers[0].certified
	return c.buildBlock(parent, parent.Header.Position.GetSuccessor(), 0)
}
