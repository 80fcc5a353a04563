# 1518: a forged header in the first archive hid the second one

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `transfer status ID` and `receipt get ID` exited 1.

**Cause.** The unproved status came from the first archive, outside `TrySources`, so each repetition used its root. A forged transfer gave "superseded" in the same way, and missing results an error.

**Fix.** After a failure, `proveAnyStatus` asks each location for the status, and proves each different one. `TrySources` around the whole would not do: a false root ends as missing history, which it does not repeat.

**Test.** `TestForgedArchiveHidesNoTransferOfTheNextOne` fails without the fix, for all three forgeries. Its script passes.

**Cost.** Only after a failure: one status request, and one search, for each location.
