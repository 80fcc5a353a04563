# Bug 722: a clock that was briefly behind shortened heron's retention

Found by checking heron for a bug of another client (model-labelled). It had two parts.

## One finalization

Go tests reproduced this part; it was not shown on a running network.

**How it showed.** With a retention period of 16 slots, heron deleted blocks less than 16 slots after it had finalized them, if its clock was behind during one finalization.

**Cause.** The stored time of a finalization was the clock's slot, with only the finalized block's slot as a lower bound. It also replaced the right time of the same epoch's earlier blocks.

**Fix.** The head's slot and the replaced time are lower bounds too.

**Tests.** `TestClockThatIsBehindDuringALateProofDoesNotShortenRetention` and `TestClockThatIsBehindDuringOneImportDoesNotShortenRetention` failed without the fix. Their first versions passed, because an earlier epoch's right time holds back all later ones.

**Cost.** A time from a clock that was ahead now stays for its epoch, so those blocks expire with the next epoch's.

## A whole catch-up

**How it showed.** Five heron nodes had a retention period of 24 slots. One was stopped in slot 20, and all signers in slot 44. The node returned in slot 76 with a clock 28 slots behind, and finalized the 24 blocks. The clock was corrected in slot 80, and the signers returned.

| Correction | First deletion of those blocks, before the fix | After it |
|---|---|---|
| While the node ran | Slot 84 | Slot 100 |
| While it was stopped | Slot 84 | Slot 100 |

One run each. A first trial without the signers' outage showed nothing: the peers' heads were in the node's future, so it fetched no block.

**Cause.** The time came from the node's clock and head alone, and both were old.

**Fix.** The time is no longer written with the finalization, but by the slot's maintenance. A block without one does not expire.

1. `peer_clock_ms` is a lower bound.
2. No time is stored until the node is ready, has sampled members with two thirds of the stake, or has no configured peers.
3. For one retention period, the process raises each time that it has stored to the current time minus its age by the monotonic clock. That covers peers that shared the error.

The first version let one member with a false clock postpone pruning, if it was briefly the only live peer. The peers' clock is now ignored while NET-PEERS-6 asks for more members.

**Tests.** All six cases of `TestClockThatIsBehindDuringACatchUpDoesNotShortenRetention` failed without the fix. It replaces an expected failure of that name, whose chain had no peers. `TestOneMembersClockDoesNotExtendRetention` failed with the first version. `TestDowntimeCountsTowardRetention` and `TestReadyNodeWithFewSampledMembersDeletesExpiredBlocks` check that pruning is not later than before.

**Cost.** Blocks stay longer in three cases. Those of a catch-up count from its end, unless two thirds of the stake are sampled. A kill within about a slot of a finalization starts that epoch's wait again. A wrong forward step of the clock delays pruning by up to about one retention period. The store's format is unchanged.

**What remains.** A node can still prune early if its peers' median clock shared its error, or it had no configured peers, until it stopped, and the correction came while it was stopped. Everything that it has read is then the same as before ordinary downtime, which NODE-STORE-5 counts.
