# 1741: teal's and coot's AVX2 kernels were six times slower on AMD Zen 3

**Found by** measuring 120 nodes against 0.4.0, before any release had those kernels.

**How it showed.** teal and coot needed 50 to 60% more CPU time. teal took 95 µs a signature against its library's 14, and coot 17.2 ms for 125 against 2.6.

**Cause.** Not established. On an Intel processor with AVX-512 turned off, where they were written, they gained a quarter to a third. Both contain SSE `MOVQ` instructions between AVX2 ones, which the compiler emits for shifts. heron's AVX2 kernels have none, and were not slower.

**Fix.** Both clients' Ed25519 packages are as in 0.4.0.

**Test.** Only the packages' benchmarks on such a processor show it.

**Cost.** On Intel processors without AVX-512, the gain is lost. Earlier kernels in assembly were faster than the libraries on Zen 3 too, but the product is written in Go.
