# Differential fuzzing through the vector runner

**Problem.** Three clients must agree with the executable spec on inputs that nobody wrote down. Coverage-guided fuzzing of bytes does not get past a BLS signature, and would have to link against the clients.

**Choice.** A seeded generator holds every key and emits cases in the vector format, so any program with a vector runner can be tested and a divergence is already a vector. It runs the executable spec as it generates, and builds on the real result. Each case draws its own rates for gaps, certificates, evidence, set changes and operations, so that features that are rare on average are dense together in some cases. A mutated item is often signed again, to reach the checks behind the signature. Fork-choice histories avoid what the specification leaves open: conflicting finality proofs, sets that only some nodes remember, and a return to syncing.

**What a case is.** A chain or a history is one case, however long. In a run of 40,000 cases, 31,921 were encodings; 563 were chains, with 6,845 blocks; and 343 were histories, with 12,887 steps. With the executable spec as the only client, that took 186 s of CPU. The total alone says little, so the report counts every kind, the blocks and steps, and the rules that rejected something.

**How sharp it is.** The 287 mutants of [reference-vectors.md](reference-vectors.md) were run against the first 20,000 cases of seed 1.

| Generator | Killed | Killed only by the vectors | Killed only by the fuzzer |
|---|---|---|---|
| First version | 234 | 35 | 0 |
| With announced branches, pool overflow, crafted deltas and stalled set changes | 241 | 28 | 0 |

The wrong guess was that a random order of delivery would exercise waiting proofs. It did not: deleting the line that stores a waiting proof survived, because a record rarely arrived before its source and the source then rarely arrived at all. One action that sends a branch's records and then its blocks fixed that. The changes were measured together, not one by one. The second version also lost a few mutants that the first had killed by chance, so 20,000 cases do not saturate it. What remains is mostly exact limits and ties, which written cases reach cheaply.

**What it found.** All three clients passed the vectors of the time. In its first 30 s against coot, the fuzzer found an unfinalized block reported as the finalized checkpoint (FC-FINAL-4), when the finalized block is older than the finalized epoch and the head's chain has blocks in between. No mutant predicts such a bug, because the executable spec has no line that could be changed into it: it comes from indexing the head's chain by slot. It is now the vector `fork_choice/finality/checkpoint_is_not_taken_from_the_head`.

**The campaign.** On commit `db2f086`, seeds 220 to 222 gave 1,002,000 cases with no divergence among the three clients and the executable spec: about 801,000 encodings, 13,896 chains with 175,005 blocks, and 8,077 fork-choice histories with 327,082 steps. 1,161 cases had a conviction during a set change during a stall. A second campaign of 1,000,000 cases (seed 300) on `3c246fd`, after the clients had gained vector verifiers and new state caches, also found none, in 978 s on 8 cores. An earlier campaign was stopped at the FC-FINAL-4 divergence above.

With version 3, 892,700 cases of seed 1 at `134991f6` found [bug 1000](bug-1000-stranded-certificate-skipped.md) twice. Nine further cases timed out because we had suspended the campaign, and gave the expected output when run again. After the fix, 120,000 cases of seed 2 at `9b7f54f4` had no divergence.
