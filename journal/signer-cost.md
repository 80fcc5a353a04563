# What a signer costs

## Problem

A node and its signer share 120 ms of CPU a slot and 100 MiB, and 600 signers run on one machine. The signer should stay near 10 MiB.

## Steady state

The production binary against three mock nodes over TLS, with the signature log, for 500 slots of 100 ms without proposals. Three runs of each setting, all at once on a loaded 32-core machine.

| Setting | CPU for each vote | Anonymous memory | RSS | Threads |
|---|---|---|---|---|
| GOMAXPROCS 32 | 4.3 to 4.7 ms | 7.4 to 8.1 MiB | 15.0 to 15.7 MiB | 16 to 17 |
| **GOMAXPROCS 2** | 3.8 to 3.9 ms | 6.8 MiB | 14.2 to 14.3 MiB | 9 to 10 |
| GOMAXPROCS 1 | 3.6 to 3.7 ms | 6.3 to 6.6 MiB | 13.8 to 14.0 MiB | 7 to 8 |
| GOMAXPROCS 2, GOGC 50 | 4.1 to 4.3 ms | 4.6 to 4.7 MiB | 11.9 to 12.2 MiB | 9 to 10 |

We guessed that the processor count would dominate memory; it is worth about 1 MiB, and most of the rest is Go's 4 MiB minimum heap. Two processors keep the sockets served while a large block is hashed. GOGC 50 trades 0.3 ms for 2 MiB, and neither is scarce, so the default stays.

The signer reads the configuration and its own group's entry from `genesis.ssz` by offset. Decoding the file would take 6 MB at the standard size and 480 MB with 10 million accounts.

## Proposals

The signer decodes the block, checks its body root and encodes it once for all confirming nodes, with the reflection-based reference codec.

| Transfers | Decode | Body root | Encode |
|---|---|---|---|
| 2,000 | 0.7 ms | 2.5 ms | 0.9 ms |
| 100,000 | 32 ms | 134 ms | 69 ms |

At the standard load that is 4 ms in one slot of 600. At 100,000 transfers it delays the block by 235 ms and allocates about 100 MB. Hashing the body while the other clients confirm would hide 134 ms of that; it is not built.

## Two rounds

Version 2 doubles the signatures and the fsyncs, and the budget is about 6 ms a slot. We drove the production binary from three mock nodes for 30 slots of 1 s, with messages 1 to 15 ms apart as real nodes send them. Three runs of each, all at once, on a busy machine; CPU time is from the scheduler's statistics.

| Setting | CPU a slot | Anonymous memory |
|---|---|---|
| GOMAXPROCS 2, with the signature log | 8.0 to 8.3 ms | 5.2 to 5.6 MiB |
| **GOMAXPROCS 1**, with the log | 6.8 to 6.9 ms | 3.9 MiB |
| GOMAXPROCS 1, without it (the default) | 6.0 to 6.1 ms | 3.7 MiB |

The earlier table understated the second processor's cost, because its messages came in bursts. That processor served the sockets while a large block was hashed. A proposal is now a manifest with at most 4,096 transfers, which the signer does not hash, so the reason is gone, and so are the costs under "Proposals".
