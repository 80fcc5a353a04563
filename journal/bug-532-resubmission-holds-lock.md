# Bug 532: resubmissions in a stall held teal's lock

Found by an independent test of the stores' fixes (model-labelled).

**How it showed.** With 150,000 included transfers, twelve resubmissions took 13 to 16 s, and teal answered head queries 13 slots behind.

The fix of bug 217 caused it.

## teal

The fix of bug 217 read all of a sender's unfinalized predecessors under the ledger's lock, again for each `included` answer. teal stayed ready, by reading, for two reasons: it timed only single holds of that lock, each about a second, and with heron disregarded only a quarter of the script's stake was ahead. The search now runs without the lock, and remembers for each sender how far it got on this branch. A wait of more than four slots in the lock's queue also ends readiness. Test: `TestEachPredecessorIsLookedUpOnceOnABranch`, `TestLongWaitBehindShortHoldsOfTheLedgerEndsReadiness`, seen failing with the fix taken out. Both scripts pass, with no lag; their controls were not run. Cost: the twelve requests take 1.9 s and the ordered batches 5.7 s, against 0.1 s and 3.8 s before bug 217's fix.
