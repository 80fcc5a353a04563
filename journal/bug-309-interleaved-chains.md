# Bug 309: with messages slower than a slot, epochs passed without finality (partly open)

Found by an independent test of consensus (model-labelled).

**How it showed.** With every message delayed by 2.3 slots, twelve members finalized nothing for 49, 75 and 154 slots, and about 110 of 170 blocks were orphaned.

**Cause.** Each proposer extended the block of two or three slots ago, so several chains grew side by side. Signers voted for them in turn, and each change of chain kept `commit` false.

**Fix.** A signer whose last three blocks arrived two slots late or more proposes only in every eighth slot (SIGNER-BLOCK-4). It needs no change in the nodes. In one recorded run with heron, before [bug 694](bug-694-spacing-outlasted-delay.md)'s fix, the checkpoints 24 to 104 were then finalized 6 to 10 slots apart.

**Test.** `TestProposalIntervalFollowsBlockDelay` failed before.

**Cost.** During such a delay, an eighth of the slots have a block. Three consecutive proposers that publish late can cause up to 12 empty slots.

**What failed.** Intervals of two and four slots gave longest gaps of 21 to 27 slots, and 12 to 16 orphans. Gossip can take two hops, 4.6 slots here, so forks continued, with a gap of 20 slots in the steady state.

**What remains.** The script still fails its limit of 16 slots: the longest gaps were 20, 20 and 21 slots, with 6 orphans each. In the recorded run the long gap was the first: the signers need three late blocks to notice the delay, and then two rounds of votes of about seven slots each. Also, the p99 of transfers was 86 to 97 slots. By the specification, a forwarded batch that arrives after its slot is dropped (FORWARD-4). `make test-known-bugs BUG=309` is an expected failure for the first: it runs `scenarios/known-bugs/long-delay.yaml` and checks `finality_delay_slots`.
