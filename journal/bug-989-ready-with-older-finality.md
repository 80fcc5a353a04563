# 989: a node became ready with an older finalized block than its peers'

**Found by** the checker, once it compared positions instead of slots, in `scenario generate --seed 1242 --members 4`. It showed once.

**How it showed.** After a rollback, a coot node replayed slots 16 to 31 for 2 s. At clock slot 33.85 it was ready with its head in slot 31 and segment 3 of slot 30 finalized. Its peers had finalized slot 31's first segment since 31.5, and slot 32 had no block. The head was within two slots, nothing wrong was called final, and the node was current 0.4 s later.

**Cause.** The specification allowed it. A pass used each peer's status from before its fetch, and the first pass has only the first peer. The row `low_horizon` of SYNC-READY-2 reads the latest statuses, but must hold without any one client, so one established peer of another client that is not ready can waive it. That seed kills a node in slot 31. The run's logs were not kept, so this is a sequence that gives the same result, and not a proved account of that run.

**Fix.** SYNC-ROUND-1 now ends a pass with one more round of SYNC-FETCH-1, on the latest statuses. It is only one round, because a slow node would find a further segment finalized each time. A stricter `low_horizon` was not tried: one client's false horizons could then keep every node syncing.

**Test.** In coot, `TestPassFetchesARecordThatIsAnnouncedDuringItsReplay` fails without the fix.
