# Bug 782: a waiting revocation downloaded the stall's blocks in every poll

**Found by** an independent test of the fix for [bug 780](bug-780-revocation-lost-nonce-silently.md) (model-labelled).

**How it showed.** In a stall with 8,000 transfers, the command read 47 MB every 10 s.

**Cause.** The search remembered only chains without the operation. Until that fix, finding it at the head had usually ended the search.

**Fix.** It remembers the outcome for each tip.

**Test.** `TestWaitingRevocationDownloadsEachBlockOnce` failed before.

**Cost.** None.
