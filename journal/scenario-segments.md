# What the checker and the scenarios found with segments

## The checker

A review compared each check with its form before segments, and planted 16 faults in one group's signatures within and after a slot. On a real recording, an equivocation whose fault was removed from the manifest gave 15 violations of P3. Three checks had become weaker without an error:

| Check | Gap | Now |
|---|---|---|
| P3 | A vote could name a child's root with another position | The position must be the header's |
| P4 | A head was compared with the node's finalized block by slot, so an earlier segment of that slot passed | By position |
| `correct_block_share` | A backup's segment counted as the correct proposer's block | Only an initial segment counts |

`same_slot_finality_share` is unchanged for a slot of one segment. With several, only the later ones get the 500 ms.

## A paused proposer

One run each, with 12 nodes and 40 ms on every link, on four shared cores. The p99 in the minute after a kill was 1.3 to 1.6 s. After a pause it was 1.6, 6.1 and 1.5 s.

The first guess for 6.1 s was a bank that waited for its paused node. But the slow transfers came from all nodes but one, and began a slot after the pause had ended. That slot's draw was the paused group, so a substitute proposed, and its segments soon had only a tenth of the usual transfers. The explanation that fits: its first segment had the returned group's vote and reset `missed`, so SET-3 on the head's state named the returned group, and the nodes forwarded there. Within a slot the proposer has to come from the head's header (SET-7).

## Earlier scenarios with segments

One run each, on nine cores that other work saturated, so with 10 or 12 nodes (36 for `false-clocks`) and otherwise unchanged files. `stalls`, `crashes`, `lost-disks`, `damaged-disks`, `dishonest`, `faulty-members`, `false-clocks`, `long-delays`, `hidden-certificate` and `duplicate-signer` passed. `late-votes` (0.73) and `false-certificates` (0.97) missed a `same_slot_finality_share` of 1, and `failed-proposals` had one omitting block at p99. Their promises held. In the slots concerned, imports on loopback took up to 0.6 to 3.6 s, so we suspect the lack of CPU time; they have not been run on idle cores. `join` kept every promise but missed its times, with 19 to 40 s: a joiner replays each segment since the epoch's checkpoint, and got little CPU time.

`signer-crash-at-each-write` passed with 32 crashes and 13 view changes. In an earlier run, at a load average of 120, pacing left 2.7 segments a slot, so only 17 crashes happened and it failed its minimum; P3 held in both. With an interval of one slot, 0.3.0 and this version met the same expectations, with a p99 of 11.6 and 11.7 s around a killed member. An idle node and its signer took 41.8 ms a slot in both versions (12 nodes, three simultaneous pairs).

Two conformance cases had stopped detecting their mutants. From version 3 an epoch's checkpoint is the block before its first slot, which the forging peer withheld, so the node never adopted the forged state.
