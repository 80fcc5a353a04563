# 1342: a slow clock made a valid cursor foreign

Found by an independent test with wrong clocks (model-labelled). A gateway with a lagging node answered 400 to a cursor of its own network, and `feed --follow` exited.

**Cause.** The clock's verdict came before the cursor's chain id.

**Fix.** A cursor with this chain's id that is ahead of the clock is `ErrInconclusive`. One without an id stays foreign, as API-FEED-1 has it: nothing else shows that it is another chain's.

**Test.** `TestSlowClockDoesNotMakeABoundCursorForeign` failed before. The script passes.

**Cost.** `feed --follow --from-slot` with a future slot waits for it, and prints why.
