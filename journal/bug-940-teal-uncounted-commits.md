# Bug 940: damage could hide the loss of a commit that teal had reported

Found by a review of the store against NODE-STORE-3 (model-labelled).

**Cause.** SQLite drops a damaged end of its write-ahead log without an error, so teal counts its commits in a register beside it. Four cases passed unnoticed:

1. For an offer or a `Certified`, the count was written but not flushed. A power loss restored the earlier count, and damage to the log then looked like a torn write. No release had this.
2. A crash between a commit and its count left that commit uncounted. After the restart the node reported its content without another commit.
3. A missing register counted as a new store.
4. Damaged unfinalized blocks were discarded, as the rule allows, but without a line in the log.

**Fix.** Every count is durable before the report, and each start writes it again. A missing register is damage once the database has two commits. A start logs the number of discarded blocks.

**Test.** `TestPowerLossDoesNotHideTheLossOfASyncedCommit` asks the kernel (`cachestat`) which files have unflushed pages, and undoes those writes. It, `TestRestartCountsACommitThatACrashLeftUncounted` and `TestLostCommitsAreDamage` each failed without the fix.

**Cost.** 7 durable writes a segment instead of 5.
