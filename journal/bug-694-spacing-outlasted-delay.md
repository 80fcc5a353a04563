# Bug 694: signers left slots empty after a delay had ended

Found by an independent test of the fix of bug 309 (model-labelled), and by `stalls.yaml` and `finality/one-client-forges.yaml` on an overloaded machine. No release had it.

**How it showed.** A load spike just before a stall left 23 slots in a row without a block.

**Cause.** Two of three blocks that were one slot late were enough to space the proposals, and only new blocks could end that. Each absent proposer at a multiple of 8 cost 8 more slots.

**Fix.** It takes three blocks in a row that are two slots late. One prompt block, or 12 slots without a vote, ends it (SIGNER-BLOCK-4).

**Test.** Four cases of `TestProposalIntervalFollowsBlockDelay` failed before. In one run of the script, at most two slots were empty after each of four delays.

**Cost.** Delays below two slots are handled as in 0.2.0. In one batch of four pairs on a heavily overloaded machine, finality lagged by 39 to 114 slots, against 15 to 56 with the wider rule, which may thus have helped bug 403.

The signer's changes also moved the simulation's schedules, and its planted defect "forwards unverified certificates" was no longer caught. It needs a forged certificate to arrive before a node has its own. A forger's member now withholds its votes for two slots. The seeds and their number are unchanged, and the seventh of eight catches it.
