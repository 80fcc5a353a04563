# heron: Ed25519 batch verification

**Problem.** Signatures are about 85% of a block's import, and the target for the whole import is 10 µs a transfer on one core. filippo.io/edwards25519's own multi-scalar multiplication is Straus's method, which costs 20 µs a signature or more in large batches.

All figures are for one core of an AMD EPYC (Zen 5) VM, Zipf(1.1) senders among 100,000 and a warm key cache, from `BenchmarkFindInvalid` and `BenchmarkImport`. The machine was shared; "loaded" means a load average of 30 to 90 on 32 cores, where every figure is 1.3 to 2 times its quiet value.

## The portable verifier

One term for each distinct key, Pippenger's method with signed digits over the library's field type, affine points with 7 multiplications an addition, four interleaved square roots, and a cache of 64 bytes a key. These were built together, so their separate gains were not measured.

| Batch | Valid, µs a signature | With one bad signature |
|---|---|---|
| 64 | 21.1 | 44.0 |
| 2,000 | 8.9 | 18.6 |
| 20,000 | 7.9 | 9.9 |

One run on a nearly quiet machine, with shards of 8,192. Bisection evaluates only the left half and gets the right by subtraction, and reuses the decompressed points, so one bad signature at most doubles the cost of its shard. A batch of only bad signatures costs about ten times a valid one.

## Eight lanes with `simd/archsimd`

Go 1.26 has no IFMA and no 512-bit widening multiply, but it has a 64-bit lane multiply, which is enough for limbs of 25.5 bits. Two things made the rest simple:

- **A lane is a window, not a point.** The eight lanes add one point to buckets of eight different windows, so they never conflict and need no sorting.
- **The library's 51-bit limb is exactly a 26-bit and a 25-bit limb.** Buckets stay ordinary points, and three 8x8 transposes move eight of them into lanes.

| Import of 20,000 transfers, µs a transfer | Portable | `GOEXPERIMENT=simd` |
|---|---|---|
| Loaded, alternated three times | 17.7, 14.2, 13.5 | 10.3, 7.6, 9.3 |
| A quiet machine without AVX-512, alternated three times | 13.1, 18.4, 13.5 | 14.5, 13.7, 12.9 |

The second row is the run-time fallback, and shows that it costs nothing. With vectors, the lane arithmetic is about 45% of the import, and SHA-512 with its reduction another 10%.

**Wrong guess.** Counting instructions predicted 2.6 µs a signature; the first measurement, loaded, gave 4.9 at 2,000. The generated multiplication has 110 multiplies and 107 additions as planned, but also 110 moves, 84 of which touch the stack.

**Not tried.** SHA-512 in lanes.

## Doubles instead of integers

Segments made batches of about 125 the usual case. On a 2.1 GHz Xeon, Ed25519 was then a quarter of a node's CPU time, and the lane multiplication its largest part: Intel needs three operations for the 64-bit multiply that the design above chose on AMD.

A field element is now twelve doubles of 21.25 bits that carry their own scale, multiplied by 144 fused multiply-adds. Limbs are signed, so a subtraction needs no bias. `TestNoSumOfProductsIsRounded` bounds every sum below 2^53. A bucket holds the sums of adjacent limbs, which keeps it at three cache lines and three transposes.

| µs a signature, three alternating runs on a loaded machine | Integers | Doubles |
|---|---|---|
| 8 | 62, 66, 45 | 39, 37, 34 |
| 64 | 25.5, 24.5, 18.7 | 12.5, 13.7, 15.8 |
| 2,000 | 12.3, 11.6, 9.7 | 7.6, 5.6, 7.3 |
| 20,000 | 11.1, 10.1, 10.8 | 7.3, 7.1, 7.2 |

The timings are only indicative. AMD was not measured again, and may gain nothing. The vector build is now limited to Go 1.26, the only version on which the new operations were compiled.

**Wrong guess.** A loop with twelve accumulators was no faster than the integers (about 150 ns a multiplication), because the compiler moved all loads to the top and spilled them. Two unrolled halves with one load a line take 70 to 80 ns; three thirds take about 83.

## Four lanes with AVX2

Hosts without AVX-512 used the portable verifier, and that set their capacity. The generator now writes each kernel twice. The AVX2 one handles four of a vector's eight lanes and is called twice, so the buckets, the windows and the argument for exactness are shared. Only the transposes and the choice of a sign differ. `TestNarrowerKernels` runs the tests with each width, and a disassembly showed no EVEX instruction outside the AVX-512 kernels.

| µs a signature with `GODEBUG=cpu.avx512f=off`, three alternating runs on a loaded 2.8 GHz Xeon | Portable | AVX2 |
|---|---|---|
| 24 | 25.5, 24.9, 24.4 | 28.3, 22.3, 20.2 |
| 125 | 17.9, 24.5, 17.1 | 12.2, 12.8, 12.5 |
| 2,000 | 11.8, 10.8, 11.0 | 7.5, 8.2, 8.4 |
| 20,000 | 10.3, 10.8, 11.3 | 7.7, 7.3, 7.5 |

No processor that really lacks AVX-512 was measured. With 8 signatures AVX2 lost, 37 µs against 31, so it starts at 32 terms. With AVX-512, 2,000 signatures took 7.0, 6.8 and 6.6 µs before, and 7.2, 6.1 and 6.6 after.

The windows' sums are now combined without the library, which checked each against the curve equation. That took 8 signatures from 35.5, 33.6 and 33.8 µs to 37.8, 30.6 and 30.2, and is not measurable from 24 on.

## Where batches are small

A single signature costs five to six times its share of a large batch, and on a running network most batches were small.

- Forwarded transfers arrive one to three at a time. At 42 nodes their verification took 17 ms of each node's slot, beside 36 ms for the block's. They now wait until there are 256, or until the proposal.
- At 16,667 transfers/s on 4 nodes, verifying submissions took 24% of a node's CPU time, more than the imports' 19%, although it covers a quarter of the transfers. A busy node now merges concurrent small submissions for up to 30 ms. A fixed delay was rejected, because it would limit a client that sends one transfer at a time to 33 a second.

With the vector build and the merged submissions together, 4 nodes with one core each sustained 16,668 transfers/s at 2,623 ms of CPU a slot (loaded, one run). Before both, they reached 15,930/s at 3,839 ms (quiet).

Shards were 8,192, then 4,096 to bound memory when many connections verify at once. A block now uses 32,768, since only one is verified at a time and more keys merge.

## Allocations

A batch allocated a scalar for each signature, and a small one 40 KB of window sums, which was an eighth of a node's allocations. Without them, 2,000 signatures make 14 allocations instead of 2,047, and 8 signatures allocate 3.6 KB instead of 44.6. The time for 2,000 did not change measurably (3.7 and 3.6 µs a signature, one run each).
