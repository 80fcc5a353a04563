# Bug 414: an hour's stall had too few blocks

Found by `stall-one-hour.yaml`, which saw 399 blocks in 599 slots, and expects 400. At 9c378cf, beside other load, it saw 387.

**Cause.** The probes missed nothing: the signature logs have the same 387 blocks. The partition separates 40 of the 120 signers from two of their three nodes. Without an agreed head they asked no node to build, so a third of the slots stayed empty, and a run passed or failed by chance. Of the 212 slots without a block:

| Slots | Cause |
|---|---|
| 190 | Such a signer logged `no block proposed` with `asked_nodes=0` |
| 6 | They are within eight slots of the scenario's two kills |
| 16 | No signer logged them. All follow the first kill, which restarts four of those signers. They cannot set a fence, and their share of the remaining slots is 14 |

**Fix.** A signer that has set its fence, and has too few usable clients for an agreement, builds on the head of the node that it has (SIGNER-BLOCK-1). It already signed blocks that no second client had confirmed. Votes still need two clients.

**Test.** `TestSignerWithOneUsableClientProposesButDoesNotVote` failed before.

**Cost.** If that one node is wrong, the block is invalid or orphaned, where the slot would have been empty.

**Result.** `default-settings/stall-one-hour.yaml`, which has the same faults and expectation, then had 586 blocks.
