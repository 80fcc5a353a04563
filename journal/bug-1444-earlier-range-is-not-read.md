# 1444: a gap was not read again when an earlier range was archived

Found by an independent test of the operator's tools (model-labelled). The gateway kept answering 410 until a restart.

**Cause.** An attempt was repeated only if the continuous history started earlier.

**Fix.** It is repeated if any source lists a position of the gap that none did before.

**Test.** `TestGapIsReadOnceAnEarlierRangeIsArchived` fails with the old comparison. The script passes.

**Cost.** None.
