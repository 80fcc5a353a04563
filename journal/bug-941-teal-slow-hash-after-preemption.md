# Bug 941: SHA-256 was 80 times slower in teal after a preemption

**How it showed.** Clearing the upper halves of the vector registers after the vector hasher had fixed the known slowdown on Intel. A test of everything else that might leave them dirty found the Ed25519 code clean, and this case: after a busy loop that a garbage collection had preempted, `crypto/sha256` took 22 µs for 64 bytes.

**Cause.** Go's asynchronous preemption restores the 512-bit registers and returns without `VZEROUPPER`. It showed only in the build with `GOEXPERIMENT=simd`. So no place after which to clear exists.

**Fix.** `merkle.HashBytes` clears before each hash, and every use of SHA-256 in the node goes through it or does the same. Libraries that call `crypto/sha256` themselves, such as the TLS handshake, can still be slow until the next clearing.

**Test.** `BenchmarkHashPairAfterPreemption`, three runs each: 21.5 to 22.0 µs a hash before, 0.27 after.
