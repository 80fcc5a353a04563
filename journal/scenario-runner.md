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
