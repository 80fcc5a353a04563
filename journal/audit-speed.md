# The speed of audits and of `protocol/`

## Problem

`puddlewick audit` took about 100 µs of CPU time for each transfer, and hashed the whole state for each block. Banks decoded and hashed blocks with the same reflective code. The goal was an audit ten times as fast, with `reference/` still plain.

All timings are from a busy 32-core machine. Compare them only within a row.

## Blocks

For 10,000 transfers on one core:

| | Reflection | Hand-written codec | With batched SHA-256 |
|---|---|---|---|
| Decoding | 2.7 ms | 0.64 ms | |
| Encoding | 3.7 ms | 0.73 ms | |
| Body root | 22.0 ms | 20.7 ms | 6.8 ms |
| Transfer ids | 23.1 ms | 14.4 ms | 6.5 ms |

The wrong guess was that reflection made the roots slow. It was SHA-256, one pair at a time. gohashtree hashes a whole level at once. The price is that `protocol/` now [shares it](../docs/implementer/shared-code.md) with the clients.

## Replay

`ApplyBlock` is unchanged, and still answers for the vectors and the fuzzer. `Replay` runs the same rules, but:

- hashes only the accounts and validators that changed;
- keeps decoded BLS and Ed25519 keys;
- verifies transfers in batches, with one term for each sender;
- downloads, executes, hashes and verifies successive blocks concurrently.

After any failure it calls `ApplyBlock` for the error. Tests hold it and the batch verifier to the vectors.

| Ed25519 | CPU time for a signature |
|---|---|
| Singly | 63 µs |
| curve25519-voi's batches of 2,048 | 17.5 µs |
| One term for each sender and cached keys, on the dense chain below | 11 µs |

## Result

| History, on three cores | Before | After | Ratio |
|---|---|---|---|
| `BenchmarkReplay`: 2,000 transfers a block, 600 groups, 100,000 accounts | 214 ms a block | 19.4 ms | 11 |
| The same on one core | 373 ms | 39.5 ms | 9.5 |
| `audit` of a dense chain: 527,642 transfers, 8,000 a block | 20.5 s (50.6 s of CPU) | 3.8 s (9.9 s) | 5.4 (5.1) |
| The same with about 450 empty blocks after it | 46.8 s (109 s) | 5.1 s (12.0 s) | 9.1 (9.1) |

The goal is met for blocks of the standard load, and missed for nearly full ones. There, signatures are 62% of the time, mostly the square root that decodes each `R` and the multiscalar multiplication. Only vector arithmetic like the clients' could halve the total. It was left out: it would be a fourth copy, and the audit would no longer be independent of `simd/archsimd`.

More cores did not help on that machine: the dense chain took 3 to 4 s on 8 and on 32.
