# 1017: teal pruned a block up to an epoch early

**Found by** the independent check in [independent-check.md](independent-check.md): 10.3 slots after its finality, with a retention of 12.

**Cause and fix.** A proof counts in its block's epoch, but can be signed in the next. The limit now takes the (R + 3)th latest epoch that counts (NODE-STORE-5).

**Test.** `TestRetentionFollowsFinalizedProgressWhateverTheClock` expects the extra epoch, and failed without the fix.

**Cost.** A pruning node stores and backfills one more epoch. Readiness does not wait for that.
