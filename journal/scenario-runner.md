# The scenario runner

## Overlapping faults

**Problem.** Faults overlap: a node is wiped while it is paused, or a kill ends inside a partition. A fault that undoes itself at its end would also undo its neighbours.

The runner keeps the list of active faults, and after each change makes every process match it: running or not, paused or not, and the content of its fault file. New faults take effect before old ones end. A joiner needs no special case: it is a process that should be running and is not.

## A full disk

| Option | Outcome |
|---|---|
| A small tmpfs or loop device | Real ENOSPC, but it needs root, and a store cannot be moved onto it in the middle of a run. Not built |
| A switch in the test builds | Tests each client's own simulation of an error instead of its storage library. Not built |
| `prlimit` sets the running process's file size limit to 0 | Chosen. Every write fails with EFBIG inside the real library, with no privilege. Writes through a memory mapping still succeed, and the log fails too, so only the exit status shows that the error was a clear one |

## Observing without starving the nodes

One event stream and two probes a slot for each node, at different phases. Only a node that is starting or syncing is probed every 50 to 200 ms, which is the resolution of a join time. Each finalized block is downloaded once, during the run, because most nodes of a large network prune. The history is compressed JSON lines, so that `zgrep` is enough to follow one transfer or node: 86,144 transfers took 15 MB, and their blocks 12 MB.

On an idle network of six nodes with 1 s slots, on a loaded machine, a node used 53 and 48 ms of CPU a slot before and after a recording and 60 ms during it (12 s each, one run). That includes the event streams of 40 idle banks. The reported CPU figures contain this share.

## What the first runs found

The block that registered a group of 1,024 validators took 6.2 to 7.2 s to import in heron on a loaded machine, and six slots stayed empty. The proofs of possession were verified one by one, and again at import after gossip had verified them. The run still passed its 95% block share; the 6.7 s p99 to inclusion gave it away.

The first run of divergence at genesis failed on the measure, not on the network: the nodes had refused to start, as they must, but before slot 1, where `exits` did not count. Start-up now belongs to the first slot, and the same history passes.

## Faults from outside the programs

| Fault | Options | Choice |
|---|---|---|
| Delay | `tc netem` needs root and also delays signers and banks. A switch in each client is written three times | A relay. Nodes advertise 127.0.0.2 with their own ports, so only connections between nodes pass through it. It cannot tell who dialled, so a delay applies to all nodes |
| Lying to banks | A switch in each client would also mislead the recorder | A proxy that only the banks use. The bank's code builds its feed from proved blocks, so the proxy forges those and not the feed endpoint |
| A hidden certificate | A kill timed between two frames is a race | Two of four members send no sums. Each still has three quarters of the stake, and the others half. In the first run 19 blocks of the stall were orphaned when the certificate returned |
| CPU spike | Stopping and continuing processes also stops their timers | Busy processes at the nodes' priority |

`cpu_use_share` at first left out the runner, whose banks and recorder share the cores. It is now the whole machine's use, and `cpu_load` raises that to a target. The load stops adapting before the spike, or it would make room for the recovery.

`one-client-forges.yaml` passed on 30 nodes and failed on 60 and 120. We guessed at the pairings of bisection, but those rose by only 3 a slot. New direct connections on 60 nodes rose from 63 a slot to about 430, and stayed there after the fault: each banned node dialled each of 19 members in every slot, because it had no link to them (GRID-LINK-2). CPU time rose from 69 ms to 100-120 ms a slot, on a busy machine.

Under `long-delays.yaml` finality continued, but with one gap of 70 slots.

The relay holds both ends of every link: 1,800 sockets for 30 nodes. With 120 it ran out of its 20,000 descriptors during start-up, so the runner now estimates them first. `finality/crash-between-votes.yaml` was then cut to 60 nodes, and passed. A second reader judged that weaker, so the file has 120 again. One earlier run with 120 nodes on 8 cores did start. It kept P1 to P5 and settled every transfer, but failed its expectations for slots 52 to 60: `block_share` was 0.667 (limit 0.85) and `same_slot_finality_share` 0 (limit 1). Finality was current again by slot 84. A pass with 60 nodes does not show that this is fixed.
