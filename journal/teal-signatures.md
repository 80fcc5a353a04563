# teal: the cost of signatures

## Problem

Ed25519 is 87% of a block's import (profile of `BenchmarkImport`), and the target for the whole import is 16 µs a transfer. All figures here are from a shared 32-core machine, mostly at a load average above 50, so they are upper bounds.

## Batches

curve25519-voi's `BatchVerifier` has one term for each signature's key, and after a failure verifies every entry singly. teal builds the same equation on the library's curve package, with one term for each distinct key, and sorts a block's transfers by sender first. That departs from the table in DESIGN.md, which gives teal the library's own batches and coot the merged ones; the two clients now share the method as well as the library. I did not measure the library's verifier myself.

| Batch, Zipf(1.1) senders, one core | µs a signature |
|---|---|
| 64 | 19.9 |
| 2,000 | 11.8 |
| 20,000, unsorted, in ranges of 4,096 | 11.5 |
| 2,000 with one invalid | 19.0 |

A failed batch is bisected with the same coefficients, so the second half's sum is a subtraction and nothing is decompressed or hashed again.

`BenchmarkImport` (decoding, the transition, the index and the fsync; 20,000 transfers) gave 14.9, 17.9 and 19.9 µs of wall time at a load average of 70, and 26 at 270. Half of the verification is point decompression. On a quiet machine a joining node took 21 µs of process CPU for each transfer of such blocks, fetching included, which misses the target; I did not find where it differs from the benchmark. A cache of decompressed keys could save at most the quarter of that which belongs to keys, and was not built.

After the changes to the collector in [teal-overload.md](teal-overload.md), the `import` suite gave 14.2 µs of process CPU time in one run, with the same equation and batches of 2,048. The collector is the likely cause of the earlier 21 µs, but the two builds differ in more than that. With the cache of verified transfers, whose hashing takes 0.2 µs a transfer, three runs gave 16.6, 16.5 and 15.3 µs; the first two ran beside large networks. Batches of 4,096 were no faster in `BenchmarkImport`: 11.9 to 12.3 µs against 11.6 to 12.8.

## Small batches were the real cost

I expected import to dominate a running node. In a profile at 8,000 transfers/s it was 17%. Verifying submissions and forwarded transfers as they arrived was 42%, in batches so small that the library used Straus's method. On 9 nodes at 333 transfers/s, forwarded batches had one or two transfers and took 20% of the node.

Forwarded transfers now wait for 1,024 or a sixth of a slot, and a proposal takes the rest at once. Senders collect for 1/64 of a slot instead of 1/120, and a batch of one uses single verification. These three were measured only together with other changes, so I have no figure for each.

## BLS

Votes and aggregates for one block have the same message. Their validators wait 1/127 of a slot, one random combination fills a cache, and the ordinary rules then run against the cache, so the validation code knows nothing of batches. A block's certificate is not verified if the node has assembled the same bytes. On 12 idle nodes BLS was 40% of 49 ms a slot before that last change; the rest was libp2p, system calls and the scheduler.
