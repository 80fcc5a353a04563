# Bug 322: feeds and imports gave up on a backfill

Found by an independent test of payment files and feeds (model-labelled).

## How it showed

At 6 s slots, `feed --follow` exited with 410 just before its node backfilled. An outage of the node did the same at any slot length.

## Cause

`Pool.Retry` guessed pruning from 15 s without progress, and counted an outage toward them.

## Fix

There is no timeout. `Retry` gives up only if every node had answered, before the last attempt, that it is neither syncing nor backfilling. Until then `Pool.GetFeedPage` returns `inconclusive`, so the gateway answers 503 and not 410.

## Test

`TestFollowFeedOutlastsADelayedBackfill` in `sdk` fails without the fix. Two older tests now mark their nodes as backfilling, and two advance the chain first, because they had relied on the 15 s to get a checkpoint after the pruned slots. `feed_follow_exits_during_backfill.py` passes. `outage_ends_backfill_wait.py` starts on a pruned node, which now ends the feed at once, so its set-up fails. In a copy the proxy reports `backfill_slot` 0; that passes. With the earlier programs its feed exits before the restart, which the script counts as a failed set-up.

## Cost

On a pruned node without `backfill_slot`, a feed waits until it is stopped.
