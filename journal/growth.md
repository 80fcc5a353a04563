# Growth with accounts and validators

## Problem

A slot's cost must follow the block, not the state. Anything that copies, hashes or writes the whole state is invisible at 100,000 accounts.

## Method

The standard 333 transfers/s on four nodes with one core each, then a fifth node joins from a checkpoint on one core ([bench/README.md](../bench/README.md)). Epochs have 8 slots, so that a short run contains an epoch boundary. With 32-slot epochs it would have contained none, and hidden the only work that may follow the state; this way that work weighs about four times as much as in production. A watcher stops a network that passes a disk limit.

## Measured

One run a row, on an idle 8-core machine for each client, at commit 92f26d6 or shortly after. Every result and balance was right.

| Client | Accounts | Validators | CPU ms a slot | Anonymous MiB | Join, s | Joiner's MiB | Disk of five nodes, MiB |
|---|---|---|---|---|---|---|---|
| heron | 100,000 | 20,000 | 443 | 65 | 0.2 | 50 | 178 |
| | 1 million | 20,000 | 520 | 183 | 3.3 | 255 | 878 |
| | 10 million | 20,000 | 741 | 1,676 | 31.9 | 2,440 | 7,883 |
| | 100,000 | 200,000 | 440 | 70 | 0.5 | 63 | 336 |
| coot | 100,000 | 20,000 | 461 | 53 | 0.3 | 39 | 104 |
| | 1 million | 20,000 | 507 | 138 | 1.7 | 137 | 642 |
| | 10 million | 20,000 | 924 | 944 | 24.1 | 1,031 | 6,590 |
| | 100,000 | 200,000 | 444 | 63 | 0.6 | 60 | 233 |
| teal | 100,000 | 20,000 | 408 | 61 | 0.4 | 59 | 89 |
| | 1 million | 20,000 | 411 | 343 | 2.6 | 315 | 688 |
| | 10 million | 20,000 | 649 | 3,116 | 38.5 | 2,724 | 8,676 |
| | 100,000 | 200,000 | 370 | 115 | 0.7 | 102 | 211 |

- Validators cost a slot no measurable CPU time, because votes are signed and verified by key group.
- A hundred times the accounts cost 1.6 to 2 times the CPU time. About 400 ms of each figure is the banks' requests and the fixed cost ([peer-comparison.md](peer-comparison.md)), so the ratio flatters: the increase is 240 to 460 ms a slot. How much of it is the epoch's snapshot, deeper trees or garbage collection was not profiled.
- Joining is linear in the accounts, at 2 to 4 µs each, and CPU-bound: the joiner's CPU time equals its wall time. The 3 s target holds up to about a million accounts. A new node computes the genesis (NODE-GENESIS-1) and then verifies a checkpoint, so with a genesis this large it hashes the state twice.
- An account costs a node about 90 (coot), 160 (heron) and 320 (teal) bytes of memory.

## Not measured here

Growth with history (100 million transfers), with key groups, and with nodes. The joiner starts after the load has ended.
