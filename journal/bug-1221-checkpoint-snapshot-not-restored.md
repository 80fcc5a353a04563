# 1221: coot lacked its finalized checkpoint after a damaged snapshot

**Found by** an independent test of the nodes (model-labelled).

**How it showed.** After a restart with one inverted bit, `anchor` and the checkpoint's state gave 404 until the next epoch was finalized.

**Cause.** The start restored a missing snapshot before the replay that discards a damaged one, and only that of the latest checkpoint.

**Fix.** It restores both served checkpoints, before and after that replay. If only the earlier one is missing, no older snapshot exists and it is after slot 128, it is not restored, because that would replay the whole history. It then gives 410 until the next epoch.

**Test.** `TestRestartRestoresBothServedCheckpoints`, whose three cases failed before. The script gets 200 for both.

**Cost.** A start that finds the damage replays up to the checkpoint twice. An intact one only lists the snapshots again.
