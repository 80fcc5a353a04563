# SHA-256 after AVX code

On Intel, SHA-256 was sometimes over 100 times slower. The SHA instructions have only legacy SSE encodings, and each pays for a state transition while the upper halves of the vector registers are dirty. Go's `archsimd` code, which heron's Ed25519 uses, returns without `VZEROUPPER`.

| Nanoseconds | Clean | After AVX-512 code |
|---|---|---|
| A hash in a layer (gohashtree) | 64 | 9,325 |
| One pair | 151 | 5,502 |

**Options.** Clearing at the end of each AVX function misses other sources: by reading, the runtime's asynchronous preemption also restores wide registers without clearing. No slow sample occurred among 20,000 without AVX code, so that source was not observed. Clearing before hashing covers all of them, and was chosen.

**Fix.** All hashing that recurs goes through the package `digest`, which first calls `archsimd.ClearAVXUpperBits`. A build without the SIMD experiment calls `bytes.IndexByte` on 64 bytes, whose AVX2 path ends with `VZEROUPPER`. Neither needs assembly of our own.

256 pairs after AVX-512 code took 2,174,666 ns before, and 16,599 ns and 16,900 ns with the two variants. The machine was shared, so the timings are only indicative. The package's benchmark repeats the measurement.

**What remains.** A preemption during a batch can slow the rest of that batch. The portable variant depends on the standard library's implementation.

**Checked again with segments.** SHA-256 had its normal share of every profile. But the test for being a collector still called the library directly, once for each link in each flush, as did the address book, tokens and key serials. They now use `digest` too. No slow call of theirs was observed.
