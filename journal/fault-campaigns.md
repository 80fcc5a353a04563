# Fault campaigns

## Release 0.4.0

At `134991f6`, 50 generated scenarios passed: seeds 2001 to 2025, and 1242 to 1266 with four members. So did the upgrades from all three earlier releases. `independent/full-network.yaml` passed on its 600 nodes at `9ccce300`.

Shortly before `134991f6`, ten fault files passed at their full size on 12 cores: `crashes`, `lost-disks`, `damaged-disks`, `dishonest`, `parts-dishonest`, `pruned-peers`, `stale-nodes`, `heron-at-genesis`, `coot-ready-first` and `teal-mid-run`. `stall-short` and `parts-crashes` [failed on saturated cores](bug-403-recovery-short-of-cpu.md), with P1 to P5 holding. Most other files have run with segments only at a smaller size, or not at all.

## Problem
A scenario tests the faults that its author thought of, on a machine of unknown speed. We needed to know which instrument finds what, and how to read a failure that only a timing expectation reports.

## What each instrument found

| Instrument | Size | Found |
|---|---|---|
| Generated scenarios | Seeds 400 to 503 at `3c246fd`, and 600 to 699 at `9c9068a` | Nothing |
| Simulation | Thousands of seeds for each client; the last 2,000 each, at `4127aaf`, passed | One violation of P4, in teal's seed 71215: a node that was paused in the middle of a sync round became ready on answers from before the pause. The spec allowed it, and all three clients had it. SYNC-ROUND-4, a conformance case and a fix in each client followed |
| Three hosts with power loss, slow disks, 5% packet loss and a one-way partition, without resubmission; a replaced machine | 99,465 transfers each, at `3c246fd` | Nothing in the last runs |
| The hour's stall | 120 nodes | coot's peak memory was 1.28 times its healthy peak, against a limit of 1.25. A fix passed the short stall (1.15), and we took that for enough; the next full hour gave 1.35. The peak came after the stall, while full blocks drained the backlog, and not during it ([coot-store.md](coot-store.md)) |
| 60 nodes with 1 s slots on too few cores | | An overload that sustains itself ([overload-version-1.md](overload-version-1.md)) |

The lesson of the second row: three independent authors do not outvote a gap in the spec.

## Failures of timing alone
Sixty nodes with 1 s slots and their runner need about eight cores. On 8-core Zen 4 machines with no idle time, or with CPU time stolen by the host, `lockstep` (both checkpoint lengths), `stalls` and `dishonest` (per slot), `heron-killed` (98.5% of slots with a block) and `heron-ready-first` (97.5%) missed timing expectations at `3c246fd`. `lockstep` and `stalls` missed them again at `692c220`, when five networks shared 32 cores. `lost-disks` passed on eight cores and failed on five or six. P1 to P5 held in each of these runs.

Our first reading was "the machine is too small, so the result says nothing". That was half right. A network that is short of CPU may be late, but it should recover when the spike ends, and it did not. We changed no scenario's limits.

At `9c9068a`, with two networks at a time on 30 cores, all six of those runs passed unchanged: `lockstep` had 99.4% and 100% of its blocks, and the two heron scenarios 100%. That shows what they need. It does not fix the overload.

## Version 2 against version 1 under faults
The target is that no fault scenario is slower in version 2. None of those that we ran was. Each cell is one run of `puddlewick scenario run FILE --protocol-version V` at `d70a730` (* at `1b26d2a`), with `--nodes 10` or `--nodes 12 --members 4`. Five networks at a time shared 8 cores, which were 21 to 90% busy; eight saturated them, and we discarded that attempt. Version 1 has one checkpoint in each of the file's epochs, which are shorter than the default in `long-delays`, `pruned-peers`, `set-change` and `parts-*`.

| Scenario | Nodes | p99 to finality, s: version 1 | Version 2 |
|---|---|---|---|
| `crashes` | 10 | 35.8 | 8.8 |
| `crashes-without-resubmission` | 10 | 39.5 | 12.5 |
| `damaged-disks` | 10 | 34.3 | 2.7 |
| `dishonest` | 10 | 34.5 | 2.3 |
| `faulty-members` | 12 | 194.7 | 17.8 |
| `latency-30-percent-down-per-epoch` | 10 | 212.3 | 16.2 |
| `lockstep` | 10 | 37.6 | 2.7 |
| `lost-disks` | 10 | 35.3 | 3.0 |
| `stall-short` | 10 | 229.3 | 226.4 |
| `stalls` | 10 | 55.9 | 39.1 |
| `finality/frozen-site` | 12 | 195.6 | 15.6 |
| `finality/full-stop` | 12 | 117.9 | 105.6 |
| `finality/hidden-certificate` | 12 | 110.8 | 97.8 |
| `finality/late-votes` | 12 | 84.9 | 33.5 |
| `finality/long-delays` | 12 | 205.2 | 194.1 |
| `finality/one-client-forges` | 12 | 65.3 | 2.3 |
| `finality/pruned-peers` | 12 | 12.2 | 1.9 |
| `finality/set-change` | 12 | 18.4 | 7.6 |
| `finality/stale-nodes` | 10 | 67.9 | 44.0 |
| `finality/crash-between-votes` * | 12 | 65.3 | 9.3 |
| `finality/failed-proposals` * | 12 | 65.9 | 4.8 |
| `finality/false-certificates` * | 12 | 65.5 | 2.2 |
| `finality/no-inbound-member` * | 12 | 65.6 | 8.8 |
| `finality/slow-site` * | 12 | 65.3 | 2.3 |
| `independent/parts-crashes` | 10 | 35.5 | 25.5 |
| `independent/parts-dishonest`, `--slots-per-checkpoint 16` | 10 | 22.2 | 6.7 |
| `one-client-bug/coot-mid-run` | 10 | 35.6 | 1.6 |
| `one-client-bug/heron-at-genesis` | 10 | 34.0 | 1.2 |
| `one-client-bug/heron-killed` | 10 | 40.7 | 1.6 |
| `one-client-bug/teal-ready-first` | 10 | 36.0 | 15.5 |

Single runs cannot separate the versions in `stall-short` and `long-delays`. Many version 1 runs miss expectations that were written for version 2. Otherwise only `stall-short` failed:

- teal's memory ratio was 1.44 in version 1 and 1.34 in version 2, against 1.25.
- **In version 1 a teal node violated P4.** It stayed ready on the minority's branch until 41 slots after the partition. The other three nodes of that side were syncing within 14.

Not compared: the other eight `one-client-bug` files, `join*`, `twelve-nodes`, `cpu-spike*`, `duplicate-signer`, `no-inbound-connections`, `crash-between-delayed-votes`, the two long stalls, and the files that need more than 120 nodes or several machines.

## Version 2 at each file's own size, on 8 cores
One run of each unchanged file. Networks of 60 nodes or more had the machine to themselves.

| Commit | Passed |
|---|---|
| `a800cbd` | `stall-short`, `stalls`, `dishonest`, `lockstep`, `join`, `join-control`, `join-two-boot-nodes` |
| `da97d90`, which spreads the snapshot writes over the epoch | `crashes`, `crashes-without-resubmission`, `damaged-disks`, `lost-disks`, `parts-crashes`, `pruned-peers`, `stale-nodes`, `long-delays`, `set-change`, `hidden-certificate`, `parts-dishonest`, `stall-short`, `cpu-spike`, `four-nodes`, `no-inbound-member`, `no-inbound-connections`, `late-votes`, `full-stop`, `false-certificates`, `failed-proposals`, `scheduled-upgrade`, `duplicate-signer`, `slow-site`, `crash-between-delayed-votes`, `one-client-forges` |

**`stall-short` was marginal on 8 cores.** Earlier runs had 1 to 4 `joiner_resyncs`. The run at `a800cbd` had none, but six initial nodes of the majority returned to syncing in slots 282 to 308, all by SYNC-RETURN-1 (c). In those slots the minority's 24 nodes replay the stall's blocks, and full blocks drain the backlog. One import of 7,890 transfers took 3.6 s of the rule's 4 s, and block requests timed out. The same rule applies to joiners, so CPU shortage is the likely cause of their resyncs too. At `da97d90`, on another machine of the same size, no joiner and no node of the majority returned to syncing. One run does not show that the cause is gone.

## With segments

The checker had been ported to segments by slot, which weakened it without failing any test.

| Check | What passed | Now |
|---|---|---|
| P4, first answer and stale head | A node that lacked finalized segments of its head's slot | Positions are compared |
| `block_share` | A silent proposer, if a backup filled its slot | It counts initial segments; `filled_slot_share` counts both |
| `unfinalized_blocks`, `orphaned_blocks`, `finalize_votes` | A minimum that one slot's segments met alone | They count slots or initial segments |
| Feeds | An error in the SDK's predicate, which the checker shared | It has the specification's numbers |
| Final results | A transfer that the bank never proved, with a node's earlier answer as its latency | It is unresolved |

The replay hashed the whole state for each segment. With 10 million accounts and 320 segments it had not ended after two minutes and 20 minutes of the runner's CPU time. The reference's incremental replay checks that history in 31 s.

Generated scenarios started every fault at a slot's start. They now draw a time within the slot, a segment interval and faults of the proposer and its backup. That found one fault in a client: a stopping coot node reported `syncing` while it kept its subscriptions. The other failures that were not a shortage of CPU time were the harness's:

- In an upgrade to version 3, an outbox replaces a pending transfer by one with a writer, and may return to the first. The checker took each for a separate payment. It now requires one decision for each row.
- A node that has not finalized a version 3 block refuses a writer as `unknown_sender`. That is excused only while another node has and it has not.
- The runner could not name a proposer while every node was down, and sent SIGTERM to a process that had been paused before its main function.

A campaign on saturated cores passes but shows little, since pacing reduces it to one segment a slot. Each seed's line therefore has its segments and view changes.
