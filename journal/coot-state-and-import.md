# coot: the state tree and the cost of an import

## Problem

A node needs the head's state, the finalized state and a few recent ones in about 80 MiB, and an import should cost little more than its signatures. All figures here were taken on a shared 32-core machine, most of them at a load average of 40 to 80, where one core does roughly half its normal work. Only figures from the same run are comparable.

## The tree

A binary persistent tree with one account in each leaf needs a 48-byte node for each account, and 17 allocations for each change. The tree has 4 children a node and 4 accounts a leaf, and no leaf roots: 80 bytes an account, and 9 allocations. These two layouts were compared by arithmetic only.

- A change rehashes the three untouched accounts of its leaf. Caching their roots would add half to the leaf. Instead an account costs 4 hashes and not 7: the right half of its tree depends on the member alone, so it comes from a table of 256.
- An editor marks the subtrees that it owns by zeroing their root in the parent. There is no flag and no version counter, and the marks are also the work list for hashing level by level.
- 4,096 is 4^6, so chunk roots are stored in the tree and a manifest costs no hashing.

The heap at the standard load was 26 MB, 16 MB of it the states.

## Signatures

| One core, Zipf senders, cold key cache, quiet machine | µs a signature |
|---|---|
| 2,000 | 12.8 |
| 2,000 with one invalid | 18.8 |
| 20,000 | 10.9 |
| 20,000 with one invalid | 12.0 |

Those were taken with 127-bit weights. The specification then asked for 128. Bisection computes the left half and subtracts it from the known sum, so one invalid signature doubles only the multiplication of its segment of 4,096.

`BenchmarkImport` (decoding, transition, append and fsync) gave 24.1, 18.4 and 15.9 µs a transfer for blocks of 2,000, 20,000 and 100,000 at a load average of 42. Signatures were 88% of it, and point decompression alone 43%. The state's share was about 8%, so nothing but a multi-lane field multiplication would change the figure. The next section does that.

## Eight lanes

In a profile of 600 nodes, Ed25519 was 18% of a node's CPU: 7% decompression and 8% the multiplication. The first `edvector` (commit 44804e8) did both with AVX-512 IFMA. Old and new ran alternately, three times each, on one core at a load average of about 55.

| µs a transfer | curve25519-voi | With `edvector` |
|---|---|---|
| 2,000 signatures | 12.3, 11.1, 13.1 | 3.7, 3.2, 3.7 |
| The same with one invalid | 15.9, 14.2, 17.4 | 20.4, 20.0, 20.9 |
| 20,000 signatures | 10.4, 8.1, 9.8 | 2.5, 2.8, 3.3 |
| The same with one invalid | 11.6, 9.6, 11.8 | 5.9, 5.5, 6.6 |
| `BenchmarkImport`, 2,000 | 21.0, 18.8, 23.0 | 8.8, 9.6, 12.6 |
| `BenchmarkImport`, 20,000 | 13.4, 11.4, 15.6 | 5.3, 7.4, 7.7 |

The designs were compared by instruction counts only:

- Vectorizing only the square root is not possible, because the library cannot build a point from coordinates.
- One point in each lane makes two lanes collide on a bucket. One window in each lane cannot collide, and the eight bucket sums run in parallel too.
- A bucket is one row of three cache lines, moved by three 8x8 transpositions instead of 20 gathers and 20 scatters.
- A weight is 16 random signed digits. That is still 2^128 values, and needs no 17th window for a carry.

`edvector` only answers whether a whole segment is valid; the library bisects. That costs a quarter more for a segment with a bad signature, and a bug in the new code cannot reject a valid block. It would also hide such a bug, so the tests call the vector path directly. Of the remaining 3 µs, more than half was SHA-512 and the library's scalar arithmetic.

## The same in Go

The IFMA kernels were assembly, and the project allows no assembly or C of its own, so that option is closed despite its figures. `simd/archsimd` has neither IFMA nor a widening 512-bit multiplication. The field now uses 12 floating-point limbs and fused multiply-adds, which are exact because no column exceeds 53 bits; a test computes that bound. Signed limbs need no carry after an addition. Ten integer limbs with the 64-bit multiplication were not tried. One core, alternately, at a load average of about 40:

| µs a signature | curve25519-voi | IFMA assembly | Go |
|---|---|---|---|
| 2,000 | 10.3, 12.6, 11.1 | 3.0, 3.3, 3.1 | 6.5, 7.5, 7.6 |
| 20,000 | 8.3, 11.5, 8.7 | 2.7, 2.8, 3.1 | 5.3, 6.6, 6.0 |

- A wrong guess: instruction counts predicted 3.5 µs. The compiler uses 15 of the 32 vector registers here, so a multiplication by whole rows spilled heavily and gave 8.2 µs. Half the columns at a time, and squaring by columns, gave the figures above. Loading the constants only once added spills and gave 7.0 to 8.1 µs.
- The fixed cost of an equation is about 1 ms, so the length at which `edvector` overtakes the library rose from 10 signatures to 256.

## Timer slack and start-up

The runtime's monitor thread was 7.5% of the same profile. Its slack must be set before it exists: `syscall.AllThreadsSyscall` does not work with cgo, another thread's `timerslack_ns` needs a capability, and a second exec repeats the program's initialization. A C constructor (commit a2b79d5) had none of these costs, but it was C of the project's own. The second exec replaced it, and adds about 8 ms of CPU to a start. In a later profile with the constructor, of an overloaded network and so not comparable, the thread was 3.0%.

Computing the genesis of 100,000 accounts takes 0.1 s of CPU, a quarter of it SHA-256, and was left alone. Most of a join's CPU is the import of up to 64 blocks.

## What the profiles changed

| Observation | Change | Gain by itself |
|---|---|---|
| A block of 2,000 was cut into 6 segments for 6 cores, and small multiplications cost more for each point | Segments of at least 1,024 | not isolated |
| Forwarded batches of one to three transfers went through Straus multiplication: 8% of a bank node's CPU | Candidates wait until there are 256, or a block is built | not isolated |
| The certificate in a block is usually the one that the node has just added up: 2.4 ms a slot | Remember the last 64 sums | at most that |
| At 25,001 transfers/s offered to 4 one-core nodes, goodput fell to 12,596/s at 742 MiB | See below | |

The collapse had two causes. Under a backlog every node sends the next proposer a full block's worth, so it verified three blocks' worth just when it had to import the parent. And Go shares a core equally among goroutines, so each open submission took as much as the import. A proposer now keeps two blocks' worth, and submissions and candidates share one batch at a time. Together with the backlog on disk (coot-store.md), 20,000/s offered on loaded cores then gave 18,223/s at 109 MiB with no missed slot; the earlier build gave 14,583/s at 590 MiB for 20,834/s on quiet cores. The three changes were not measured separately.

Verifying candidates one part at a time first lowered the sustained rate from 25,000/s to 17,857/s, with the cores half idle. The likely cause: each part joined a batch whose leader, a small submission, was waiting out its 50 ms. A large caller now ends that wait, and one run of six slots then sustained 25,000/s with the busiest core at 28%.

A wrong guess: the first block of a new network was missing, and this looked like a slow redial. In fact the rule that a node does not become ready while most peers announce future heads also matched the genesis block before slot 0.
