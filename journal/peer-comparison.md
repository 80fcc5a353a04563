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

## Measured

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

| | CometBFT | heron | coot | teal |
|---|---|---|---|---|
| Highest sustained rate ([capacity.md](capacity.md)) | 9,167 | 15,278 | 16,667 | 22,918 |
| CPU ms per 2,000 transfers at that rate | 202 | 71 | 62 | 54 |
| CPU ms a slot at 333/s | 459 | 601 | 566 | 543 |
| Anonymous MiB at 333/s | 104 | 63 | 53 | 61 |

The target of 16,667/s is therefore 1.8 times CometBFT, not twice.

**At 333/s on four nodes, Puddlewick is not cheaper in CPU time.** (The clients took 408 to 461 ms in the same load on other machines, so the difference is within the spread.) Forty banks share four nodes, and send each about 370 requests a slot, mostly of one transfer. At the measured 0.65 ms for such a request, that alone is about 240 ms (computed, not profiled). With 600 nodes, a node has at most one bank, so the two cost figures must not be compared with each other.
