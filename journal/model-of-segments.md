# The consensus model with segments

**Problem.** `spec/model` ran the signer's real voting rule, but only on plain slots. The design of version 3 had been checked on a separate model with its own copy of that rule, so nothing exhaustive ran the code that compares positions.

**Choice.** The existing search now enumerates positions, views and a postponed upgrade. A second model was rejected: it would again not run the real rule. Versions 1 and 2 are the case without views, and their tree counts are unchanged. spec/proofs.md has the bounds and results. No violation was found.

**Cost.** The first version of the check for halts took about 190 CPU seconds for each configuration. Most of its 4.7 million runs were repetitions: a recovery reads the signers' states, not their histories, and after a restart only their records. Skipping equal runs leaves 108,224. That pays for the new checks: the package takes about 11 CPU minutes, on a loaded machine.

## Mutations that first survived

- **`break_slot = last_vote_slot` after a restart** finalized nothing wrong in 6 segments. Two certificates of one slot already lie on one chain, so they share a checkpoint. The rule is needed for H4 itself, which the third promise states, so the model now checks H4, and the mutation fails in 4 segments.
- **A lock that is not stored before a block vote.** The search keeps only maximal histories, since an extra signature helps the adversary. Under this mutation an extra finalize vote also stores the lock, so the counterexample was pruned. With the real rule the stored lock is part of the compared state, and the pruning is sound.

## The timers, by simulation

The model leaves out the timers of spec/segments.md. So the simulation's own node now answers `SegmentRequest`, and answers 35% of them without a transfer, which makes proposers and backups race. 209 seeds had no violation. The 91 that streamed finalized 5,118 later segments, 2,020 of them view changes. That node stubs the round trip, sends no `importing_position`, and omits SERVE-12. The package's tests went from 3.4 to 5.4 CPU minutes, on a loaded machine.
