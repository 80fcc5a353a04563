# The comparison with CometBFT

## Problem

The reference figure of 8,000 transfers/s came from another machine, and from an application that verified a signature in `CheckTx` and kept no balances. A ratio needs the same cores, the same transfers and a checked result.

## Design

| Option | |
|---|---|
| Import CometBFT in the product's module | Its dependencies would constrain the clients' versions |
| A second module that imports the product's types | Every change of the product's `go.mod` would break its `go.sum` |
| **A second module with only the validator, driven over JSON-RPC** | It repeats the 128-byte layout and the signing root in about 20 lines. Every run checks them, because the transfers are signed by the product's code |

Doubts were settled in CometBFT's favour: balances are in memory with no Merkle tree, nothing is rechecked or indexed, a signature is verified once, and transfers are signed before the run. It also does not check `previous_hash` or expiry, and does not write a transfer to disk before acknowledging it, as Puddlewick must. The rows, keys and encoding are the same; the references and the signing domain differ from run to run.

## What failed

The first application admitted only each sender's next nonce in `CheckTx`, and assumed that the mempool's order was then a valid block. The balance check never finished: 0.6 to 8% of a large block's transfers had the wrong nonce. The mempool appends a transaction after the application's lock is released, so two peers' deliveries can swap. `PrepareProposal` now sorts by nonce, and the check passes. Reading that code also showed that a full mempool can drop a transaction after `CheckTx` and still answer with code 0, so the application enforces the limit itself. A benchmark that counted transactions in blocks would have noticed neither.

## First measurements

Idle 8-core machines of one type, 11 slots, one run a row unless it has two values. CometBFT and the clients ran on different machines here; `make bench` alternates them on one.

| CometBFT, offered/s | JSON-RPC batch | Committed/s | CPU ms per 2,000 | Busiest core | Anonymous MiB |
|---|---|---|---|---|---|
| 333, a block about every 6 s | 10 | 341 | 449 | 8% | 104 |
| 6,667 | 10 | 6,655 | 212 | 71% | 247 |
| 9,167 | 10 | 9,095, sustained | 202 | 94% | 346 |
| 10,000 | 10 | 9,585 and 9,605 | 198 and 196 | 96% | 370 |
| 10,000 | 1,000 | 10,182 and 9,465 | 180 and 197 | 96% | 475 |
| 8,334 | 1,000 | 7,557 | 244 | 97% | 494 |

CometBFT is CPU-bound at 9,000 to 10,000/s. Larger batches gave no gain beyond the spread between runs (180 to 253 ms), so the default of 10 stays. The expectation was that balances would put it below 8,000/s; it is above.

Before they were tuned, heron, coot and teal sustained 15,278, 16,667 and 22,918/s ([capacity.md](capacity.md)). At 333/s they were no cheaper than CometBFT: 601, 566 and 543 ms of CPU a slot against 459.

## After tuning

Commit 4127aaf. The first two rows are two searches each on 8-core Zen 5 virtual machines. The rest are medians of six runs (three for heron), side by side on one 32-core virtual machine.

| | CometBFT | heron | coot | teal |
|---|---|---|---|---|
| Highest sustained rate | 7,249; 6,400 | 32,500; 33,600 | 32,500; 25,536 | 32,500; 37,800 |
| Goodput at twice that rate | 8,088; 7,225 | 39,438; 40,510 | 35,330; 31,354 | 38,348; 44,261 |
| Goodput at 16,667/s | 9,184 | 16,655 | 16,660 | 16,656 |
| CPU ms per 2,000 transfers at that load | 215 | 46 | 43 | 47 |
| CPU ms a slot at 333/s | 532 | 261 | 250 | 243 |
| Anonymous MiB at 333/s | 102 | 51 | 48 | 51 |

CometBFT's rate depends on the machine and the hour. Its six runs at 16,667/s committed 7,896 to 12,206/s, always with a full core, and it sustained less here than the 9,167/s above. So the target is 2.3 to 2.6 times its sustained rate here, and 1.4 times its best goodput. The clients' lowest search result is 2.1 times that goodput. CPU time for each transfer in the same runs is the steadier comparison: CometBFT needs 4.6 to 5 times as much.

At 333/s, five of CometBFT's six runs counted about 300/s and were reported as not sustained, with its cores 8 to 10% busy. Its blocks come slightly more than a slot apart, so the measured eight slots probably held seven. That lowers its cost a slot, in its favour.

At 333/s forty banks share four nodes, and send each about 370 requests a slot, mostly of one transfer. At the measured 0.4 to 0.6 ms for such a request, they are most of a client's cost. With 600 nodes, a node has at most one bank, so the two cost figures must not be compared with each other.
