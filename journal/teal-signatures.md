# teal: the cost of signatures

## Problem

Ed25519 is 87% of a block's import (profile of `BenchmarkImport`), and the target for the whole import is 16 µs a transfer. All figures here are from a shared 32-core machine, mostly at a load average above 50, so they are upper bounds.

## Batches

curve25519-voi's `BatchVerifier` has one term for each signature's key, and after a failure verifies every entry singly. teal builds the same equation on the library's curve package, with one term for each distinct key, and sorts a block's transfers by sender first. That departs from the first plan, which gave teal the library's own batches and coot the merged ones; the two clients now share the method as well as the library. I did not measure the library's verifier myself.

| Batch, Zipf(1.1) senders, one core | µs a signature |
|---|---|
| 64 | 19.9 |
| 2,000 | 11.8 |
| 20,000, unsorted, in ranges of 4,096 | 11.5 |
| 2,000 with one invalid | 19.0 |

A failed batch is bisected with the same coefficients, so the second half's sum is a subtraction and nothing is decompressed or hashed again.

`BenchmarkImport` (decoding, the transition, the index and the fsync; 20,000 transfers) gave 14.9, 17.9 and 19.9 µs of wall time at a load average of 70, and 26 at 270. Half of the verification is point decompression. On a quiet machine a joining node took 21 µs of process CPU for each transfer of such blocks, fetching included, which misses the target; I did not find where it differs from the benchmark. A cache of decompressed keys could save at most the quarter of that which belongs to keys, and was not built.

After the changes to the collector in [teal-overload.md](teal-overload.md), the `import` suite gave 14.2 µs of process CPU time in one run, with the same equation and batches of 2,048. The collector is the likely cause of the earlier 21 µs, but the two builds differ in more than that. With the cache of verified transfers, whose hashing takes 0.2 µs a transfer, three runs gave 16.6, 16.5 and 15.3 µs; the first two ran beside large networks. Batches of 4,096 were no faster in `BenchmarkImport`: 11.9 to 12.3 µs against 11.6 to 12.8.

## Eight lanes

The import still straddled its target, and on 600 nodes at 2,000 transfers a block Ed25519 was 18% of teal's CPU time. Batches of 24 or more now decompress and multiply in AVX-512, through `simd/archsimd`. Other processors, smaller batches and single signatures use the library.

Go 1.26 exposes neither IFMA nor a 512-bit widening multiplication. That left 64-bit integer products, which I expected to be slow on Intel and did not try, and float64 multiply-add: 12 signed limbs of 21 or 22 bits, with every partial sum exact. Column 0 of a product of reduced elements is at most 249 × 2^41, which leaves a factor of 16 below 2^53. The point formulas need 9, so additions never carry. The test at the limb bounds passes at 16 and fails at 24.

Decompression has one point in each lane. Pippenger's method has one window in each lane, so lanes never share a bucket and nothing is sorted.

Each figure is the best of five runs of `BenchmarkVerifyEach` on one core of a loaded Zen 5, in µs a signature. A range spans repeated measurements; the noise hides differences below 15%.

| Step, cumulative | 2,000 | 16 |
|---|---|---|
| Library | 7.5 to 13.7, mostly near 9 | 17.4 to 19.8 |
| Unrolled product, all limbs in variables | 6.2 to 6.7 | 27.8 to 30.9 |
| Loop with 12 rotating accumulators | 8.8 | 45.0 |
| Doubling with the four coordinates in four lanes | 8.2 | 38.6 |
| No inlined helpers in the products | 7.3 | 35.0 |
| Unrolled again, each column behind a store and a load | 4.2 to 5.8 | 18.7 |
| Scalars summed unreduced, one reduction for each key | 4.3 to 5.0, once 7.4 | library |

I predicted 2.4 µs and assumed 32 vector registers. The compiler used 15, hoisted every load that no store precedes, and spilled to a stack that is not aligned to cache lines: the first product had 172 vector accesses to the stack. The loop fits 15 registers on paper, but its 12 loads were hoisted and it was slower. The final form has no spill, at the price that a product may not alias a factor. Check the disassembly after a Go upgrade.

The last step is within the noise in time; in the profile, hashing and scalar arithmetic fell from about 20% to 12%. I did not measure the pairing of two exponentiations by itself.

| Alternating runs | Library | Eight lanes |
|---|---|---|
| `import` suite, process CPU time for each transfer | 13.1, 16.7, 14.5 | 9.8, 11.2, 11.5 |
| `BenchmarkImport` | 11.0, 11.2, 11.9 | 6.7, 7.7, 7.9 |
| Batch of 64 | 14.9, 15.0 | 10.8, 12.0 |
| 256 | 11.6, 11.9 | 7.2, 8.2 |
| 2,000 | 8.8, 9.4 | 5.0, 4.8 |
| 64 with one invalid | 26.6, 28.1 | 34.2, 33.2 |
| 2,000 with one invalid | 13.8, 13.4 | 9.7, 8.9 |
| 2,000 with 100 invalid | 49.1, 48.6 | 53.5, 59.6 |
| 2,000 with 1,999 invalid | 80.3, 81.7 | 81.9, 80.0 |

A vector sum has a high fixed cost, so bisection down to single entries took 415 µs a signature in the last row with the first product. A failed group of at most 8 is now verified singly. Two rows remain 10 to 30% slower than the library, which I accepted. With AVX-512 disabled, the new code is as fast as the old within the noise.

Decompression is now 34% of a batch, and most of its points are commitments. I estimate that a cache of keys would save under 0.5 µs, and did not build it. Products and squares take 39%, carries 22% and bucket transposition 9%. IFMA would need 50 multiplications for a product instead of 144, and is the next step if Go exposes it.

A duplicate scan found that the permutation steps of `transposeBuckets` coincided with another client's, so I rewrote it from its doc comment as three identical perfect shuffles instead of exchanges of 1, 2 and 4 lanes. In alternating one-second runs, a batch of 2,000 took 2.09, 2.03 and 1.95 µs a signature before and 1.95, 1.94 and 1.79 after; the ranges touch, so I claim no gain.

## Small batches were the real cost

I expected import to dominate a running node. In a profile at 8,000 transfers/s it was 17%. Verifying submissions and forwarded transfers as they arrived was 42%, in batches so small that the library used Straus's method. On 9 nodes at 333 transfers/s, forwarded batches had one or two transfers and took 20% of the node.

Forwarded transfers now wait for 1,024 or a sixth of a slot, and a proposal takes the rest at once. Senders collect for 1/64 of a slot instead of 1/120, and a batch of one uses single verification. These three were measured only together with other changes, so I have no figure for each.

## At 50,000 transfers/s

On four one-core nodes of a quiet Zen 5, a node took 4,990 ms of CPU time a slot, and Ed25519 was 51% of its profile. Submissions were verified unsorted, and the fixed cost of a batch was a tenth of that share.

`BenchmarkSubmission` (10,000 transfers), with the variants interleaved in one process because separate runs differed by more than the gain. Figures are µs a transfer in three runs on the loaded machine.

| Variant, cumulative | Runs |
|---|---|
| Before | 8.3, 7.3, 7.0 |
| Checks sorted by sender | 7.7, 6.7, 6.4 |
| Batches of 4,096, and a cache of each key's exponentiation | 7.2, 6.2, 6.0 |

The benchmark repeats one submission, so nearly every key is cached. Afterwards one run of the `capacity` suite on the shared machine sustained 49,461 transfers/s, at 4,179 ms a slot, 486 MiB and a p99 of 9.1 s. The machines differ, so that is not a measure of the gain. Decompression checks a cached value against the curve equation, so validity never depends on the cache. The last row costs memory, and applies only after a block of 16,384 transfers.

Go 1.27 renamed parts of `simd/archsimd`, and the package builds with both versions. At the same moment on the loaded machine, a large batch took 8.1 to 8.4 µs a signature with Go 1.27 and 7.4 to 7.8 with Go 1.26. The arithmetic is unchanged, so the goal of 3.5 µs under load is not met.

## BLS

In protocol version 1, one random combination of a batch of votes and aggregates filled a cache, and a block's certificate was not verified if the node had assembled the same bytes. That shortcut was unsound and is gone; see [teal-votes.md](teal-votes.md).

## Proofs of possession

In `scenarios/lockstep.yaml` (60 nodes on 8 cores), many teal nodes imported nothing and sent their signers no status for 13 to 17 s after a `ChangeSet` of about 333 validators. teal verified every proof under the ledger's lock: on acceptance, on each republication, and for each build, confirmation or first import of a block with the operation. The slot tick needs that lock too, so the node stayed `ready`.

| Validation of 333 new validators, one core of the shared machine, two runs | Wall time |
|---|---|
| Verifying every proof | 556 and 642 ms |
| From the cache | 0.7 to 1.0 ms |

At 8/60 of a core, one pass would take 4 to 5 s, so three passes would account for the stall. That is an estimate; I did not profile the scenario.

Results are now cached by key and proof, and concurrent callers share one verification. A cache alone would leave one pass under the lock, so the API, gossip, imports and confirmations fill it before they take the lock. They do so only if two thirds of the head's members approved the operation, because otherwise any member could cause pairings and evictions. The transition still verifies a cache miss itself, for example on a branch with other members, so validity never depends on the cache. A block whose operation the node has not seen still waits for one pass, as do the blocks queued behind it. I did not try batch verification.

## Five limbs

On 120 nodes Ed25519 was still 28% of teal's CPU time, and its products ran near the multiplier's throughput, so only fewer operations could help. A 64-bit vector multiplication gives a column modulo 2^64, and float64 gives its upper part within 2^63. Together they are exact for five limbs of 51 bits: about 130 operations a product instead of 220, on 5/12 of the data.

| One core of a Zen 4, µs a signature | 24 | 256 | 2,000 |
|---|---|---|---|
| Twelve float64 limbs | 28.8 | 10.8 | 7.7 |
| Five limbs, and sorted digits with prefix sums instead of buckets (loaded machine) | 17.6 | 5.4 | 4.2, 4.6 |
| The library's scalars instead of `math/big` (quiet machine) | 9.4 | 4.8 | 3.6, 4.1 |
| Unreduced sums in fixed words (loaded machine) | 13.4 | 5.6 | 3.8, 3.9 |

The two changes of row 2 share a data layout and were not measured apart. Row 3 was for memory and looked free, but in running nodes its scalar arithmetic took about 2.5 ms a block, twice that of `math/big`. Intel splits the integer multiplication into three operations, so the gain there will be smaller; it was not measured, and neither was a build with Go 1.27.

## A second reading

A second reader derived the bounds of the five-limb code again and **found no fault**.

| Claim | Why it holds |
|---|---|
| A column's remainder and carry fit an int64 | Column 0 is the worst, at 0.993 × 2^63 for magnitudes that multiply to 16. Additions reach 9 and doublings 8 |
| A product has magnitude 1 | 51 bits and a carry of at most 19 × 2^12 |
| Signed digits lose no top carry | Coefficients are below 2^127, and other scalars below 2^253 |
| Scalar sums neither overflow nor turn negative | At most 4,096 products below 2^639, around 2^700 |
| Reducing a key's scalar is sound for mixed order | It changes the sum by a point of small order, which the final test ignores |

No test had a signature with mixed-order points, an s next to the group order that satisfies the equation, or limbs that mix zero with the bound. All three were added, and passed at once. Fuzzing ran 11,335 seeds of products against `math/big`, 13,567 sums against curve25519-voi and 18,201 batches against ed25519consensus. `puddlewick fuzz` ran 31,000 cases without a divergence. All of it ran on one processor model.

## AVX2

**These kernels were removed (added in 9cfdd913, removed in 99af043e).** On AMD Zen 3 they took 95 µs a signature against the library's 14.4. The cause is not established. On Intel they had gained a quarter, and they had been timed on no other processor. A host without AVX-512 uses the library again. The rest of this section describes the removed code.

Many hosts lack AVX-512. There teal used the library, and Ed25519 took over a third of a node at 7,000 transfers/s. The eight-lane code now has a second set of field operations. Each 51-bit limb is split into two digits for AVX2's 32-bit multiplication, so points, tables, the key cache and Pippenger's method are unchanged. The right factor's magnitude must be at most 3, for which a doubling exchanged two factors.

| One core with AVX-512 turned off, µs a signature in three runs | 64 | 256 | 2,000 |
|---|---|---|---|
| Library | 18.1 to 19.4 | 14.7 to 15.5 | 10.7 to 10.9 |
| Products in Go (chosen) | 17.7 to 18.3 | 11.1 to 11.7 | 7.8 to 8.3 |
| Products in assembly | 12.8 to 14.3 | 8.2 to 8.4 | 6.2 to 7.3 |

**The assembly was a mistake:** the product is written in Go, and it failed the architecture test on the main branch until it was removed. It is faster because it multiplies by operands in an aligned table, while the compiler spills and reloads them. With it, a node at 7,000 transfers/s took 86 and 93 ms a segment instead of 114 and 111. The Go version was measured only in this benchmark. A prefetch of the next step's points, which also needs assembly, took `gatherLanes` from 2.8 and 2.0 ms a segment to 1.3 and 1.2, and went with it.

The tests run twice on a processor with AVX-512, once for each set. They also passed under an emulated Haswell, with Go 1.26 and 1.27, which shows that no AVX-512 instruction is reached. No second reader has checked the bounds.
