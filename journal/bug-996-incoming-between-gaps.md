# Bug 996: incoming payments between two gaps of an archive were never read

**How it showed.** An archive started after the genesis and ended before the nodes' history. A lookup of an incoming payment in it gave `history_unavailable` for good, although the outbox read its own payments from there.

**Cause.** The incoming reader tried a gap's first block, and then only the history that is continuous up to the present.

**Fix.** `History.ArchivedRanges` lists every archived range, and both readers use it.

**Test.** `TestIncomingPaymentsAreReadFromEveryArchivedRange`. Its first form passed without the fix, because its payment was to the sender's own member.
