# Bug 695: the backfill of finality proofs ends early beside 0.2.0 nodes

Found by an independent test of the fix of bug 346 (model-labelled).

**How it showed.** Three nodes joined six of 0.2.0, which were then upgraded. 40 slots later, their first record for slot 10 still had slot 150.

**Cause.** Only the other joiners answered `record_at`, with a distant record, so each node passed the gap as if it were a stall. The pass runs once after each start (SYNC-BACKFILL-2).

**Fix.** SYNC-BACKFILL-2, step 4.

**Test.** `make test-known-bugs BUG=695` passes.
