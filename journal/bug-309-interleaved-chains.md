# Bug 309: with messages slower than a slot, epochs passed without finality (partly open)

Found by an independent test of consensus (model-labelled).

**How it showed.** With every message delayed by 2.3 slots, twelve members finalized nothing for 49, 75 and 154 slots, and about 110 of 170 blocks were orphaned.

**Cause.** Each proposer extended the block of two or three slots ago, so several chains grew side by side. Signers voted for them in turn, and each change of chain kept `commit` false.

**Fix.** A signer whose last three blocks arrived two slots late or more proposes only in every eighth slot (SIGNER-BLOCK-4). It needs no change in the nodes. In one recorded run with heron, before [bug 694](bug-694-spacing-outlasted-delay.md)'s fix, the checkpoints 24 to 104 were then finalized 6 to 10 slots apart.

**Test.** `TestProposalIntervalFollowsBlockDelay` failed before.

**Cost.** During such a delay, an eighth of the slots have a block. Three consecutive proposers that publish late can cause up to 12 empty slots.

**What failed.** Intervals of two and four slots gave longest gaps of 21 to 27 slots, and 12 to 16 orphans. Gossip can take two hops, 4.6 slots here, so forks continued, with a gap of 20 slots in the steady state.

## The first pause

The longest gaps were still 20, 20 and 21 slots, against a limit of 16. A certificate came five slots after its block, long past the deadline for a lock. So each finalize vote waited for the next block, which the spacing had moved up to eight slots away.

**Fix.** While blocks are spaced out, a signer locks on a late certificate too (SIGNER-LOCK-1). The deadline protects a next block that lacks the certificate, and here its builder has it. Such a lock must not count as timely, or it would end the spacing. `TestLateCertificateIsLockedOnWhileBlocksAreSpacedOut` tests both.

`finality_delay_slots` with 1 s slots, all eight runs at once on 8 cores:

| Network of 12 nodes | Before | After |
|---|---|---|
| Four members with three clients (`finality/long-delay.yaml`) | 20.0, 19.9 | 13.1, 15.3 |
| Twelve members with heron | 10.0, 10.2; 20.4 in an earlier run | 9.3, 9.2 |

**A misleading run.** Twelve members with three clients gave 7.8. On a development network signers may use foreign nodes, over connections that are not delayed, and they had all moved to the same two.

**What remains.** The p99 of transfers was 43 to 62 slots. A node forwards to the next slot's proposer, and a batch that arrives after its slot is dropped (FORWARD-4). Nodes would have to forward to the proposer of the next multiple of 8, which was not tried. `make test-known-bugs BUG=309` is the expected failure.
