# 1181: a waiting request lost its cursor

Found by an independent test of the archive (model-labelled). When the gateway's nodes returned by checkpoint sync, `/v1/incoming` listed credits from the genesis again.

**Cause.** `readCredits` assigned the zero page of a failed read to the variable that held the cursor.

**Fix.** Only a success assigns it. `ReadFeed`, `FollowFeed`, `waitForCredit` and `feed` already did so.

**Test.** `TestWaitingRequestKeepsItsCursor` failed before, with the old credit and with the cursor `0-0`. The script passes.

**Cost.** None.
