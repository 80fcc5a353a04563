# One simulator for three different cores

**Problem.** The sync rules, signer failover and the memory bound had only been argued. Runs with real processes cost a minute or more each and do not replay. The three cores already existed, and their tests may import only the simulator.

## The interface

These options were weighed, not built.

| Option | Verdict |
|---|---|
| A simulator in each client | Three copies, and each author would check their own reading of the rules |
| Real libp2p over an in-memory network | Covers more code, but goroutine scheduling decides the order, so a seed does not replay |
| Typed messages | Clients may not import `protocol/types`; every adapter would convert every container |
| **The specification's SSZ bytes, with outputs queued on a `Host`** | Chosen. Callbacks for verdicts, responses and acknowledgements fit both immediate and deferred cores. All three adapters were written without a change to the interface |

- A crash is one method, `Disk.Snapshot`, taken before `Close`, so that an orderly close cannot flush anything. An old disk is an earlier snapshot.
- One client runs under three labels, so the signer's agreement and failover run with `required_clients` 2.
- The checks take the truth from the released signatures and from `reference/`. P1 is checked for every quorum that was signed, whether or not a node assembled it.
- Memory is judged by growth between the halves of a stall. A comparison with the declared limit would pass any leak that is slower than the run, and a ratio would hide one behind a large constant.

## Testing the checks

A model node over `reference/forkchoice` passes 240 seeds (before set changes were added; 8 since). Each of 17 planted defects is caught, with the expected check, by the first seed of the profile that aims at it. Four planted signature conflicts are caught too. The model replays instead of jumping, so no planted defect covers the jump; traces of seed 6 show each client requesting the record, a handoff, the anchor and chunks.

Wrong guesses:
- "Every node builds blocks at some time, so forwarding is optional." The fifth node never does, and 7 of the first 8 seeds failed HOLD-2. That also made the defect "does not sync transfers" look caught for the wrong reason. That node now gets submissions only if the client forwards, and the defect is still caught.
- "After a clock step the node is seen syncing." It may leave and re-enter the ready state within one call, which is correct if its head is recent. Found by reading; the check now requires an old head.
- "About a second a seed." The default 8 seeds take 3.5 to 12 s each with a real core on a loaded machine. In the model's profile, 68% of the time is BLS. Signatures stay real, because the cores' verification paths are part of what is tested.

## Results

Seeds 10000 to 10239, 30 of each profile. Recovery runs from the end of the last fault until a block proposed after it is final, sampled once a slot.

| Core | Violations | Recovery, median / maximum | Two runs of seed 6 have one digest |
|---|---|---|---|
| heron | 0 | 3 / 8 slots | yes |
| coot | 0 | 3 / 8 slots | no |
| teal | 0 | 3 / 8 slots | no |

These seeds found no bug in a client or in the signer. Nor did a campaign with version 3 at `9ccce300`, which we stopped after 359 of its 2,000 seeds for heron, 420 for coot and 463 for teal.

## Checks by other software

go-eth2-client and the TypeScript verifier accepted all three clients unchanged. The one failure was the test's own: `clone` in @chainsafe/ssz shares byte vectors, so one tampering leaked into the next. Asserting the rejection code, not just a rejection, exposed it.

## The grid and version 2

Signers that use only their member's nodes need three nodes for each staked member. Four such members would be 13 nodes, 2.6 times the old cost. Two members with two groups each, and two nodes without stake, are 8 and still have own links, carriers, sums of several votes, and a pair that holds under a quarter of the stake. A third of the seeds keep the old five nodes, because only they reach GRID-DEVELOPMENT-1.

The simulator opens the links itself. Link selection and `LinkState` are therefore not simulated; with under 32 nodes every node collects anyway. A stream loses no single frame, so loss breaks a link instead. Every sum and certificate that a node sends is compared with the sum of the released votes, which needs no pairing.

A hidden certificate needs no special trigger: for one slot a member's foreign frames are lost, and its nodes then crash.

Seven more planted defects are each caught by the expected check. One of them showed that the check for a lost highest certificate was written but never called. Seed 55 showed that the new check of finality within the slot was wrong about the group that a set change adds: it has no signer, and can be drawn as proposer.
