# 1284: a slow reader held one of coot's files open

**Found by** an independent test of overload (model-labelled), in heron and teal.

**How it showed.** It did not end coot, whose readers each held one descriptor besides the connection's. NET-TRANSPORT-1 now allows none.

**Cause.** A block's file was open for the whole response.

**Fix.** It is open only during each read.

**Test.** `TestWaitingReaderHoldsNoDescriptor`, which failed before. In the script coot had at most 142 descriptors.

**Cost.** `BenchmarkFindTransfers` went from 58 to 63 µs for one id, and from 4.8 to 5.1 ms for 2,000, in one run each on a busy machine. A response whose volume is pruned meanwhile is cut short.
