# SHA-256 with dirty vector registers

**Problem.** A scale test saw hashing run 120 times slower at times on an Intel Xeon, and never with `GODEBUG=asyncpreemptoff=1`. gohashtree mixes SHA-NI, which has only an SSE encoding, with AVX. That is slow while the upper halves of the vector registers are dirty.

**Options.** Time for one hash of 64 bytes in a run of 1,024, after one AVX2 instruction; single runs on a shared machine, so only indicative.

| Before the run | gohashtree | `crypto/sha256` |
|---|---|---|
| Nothing | 8,567 ns | 10,639 ns |
| `archsimd.ClearAVXUpperBits` | 76 ns | 175 ns |
| `bytes.Equal` of 128 bytes | 66 ns | 157 ns |
| `bytes.IndexByte` in 128 bytes | 67 ns | 158 ns |

The first guess was to use the standard library instead, but it is as slow. `archsimd` needs `GOEXPERIMENT=simd`, which a bank's build of the SDK lacks. Both `bytes` functions end their AVX2 loop with `VZEROUPPER` in every build. `IndexByte` needs one buffer, and has no shortcut for equal pointers.

**Result.** `HashPair` and `HashPairs` call it first. In `BenchmarkHashWithDirtyVectorState`, three runs each, a call took 10.1 to 11.9 µs before and 251 to 310 ns after, the dirtying included.

**Risk.** This relies on the standard library's implementation. If that changes, hashes stay right and the benchmark shows it. `HashBytes` does the same for the other hashes of each transfer or vote: its signing domain, its key in the outbox's index and its identity in a file. With `GOEXPERIMENT=simd` every asynchronous preemption dirties the registers again, so clearing after vector code would not be enough. The HMAC of a tag and the derived UETRs are not covered.
