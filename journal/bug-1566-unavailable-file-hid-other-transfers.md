# 1566: one file with HTTP 403 or 500 hid the transfers of other files

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `transfer status ID` and `receipt get ID` exited 1 for a transfer in an intact file.

**Cause.** `FindTransfer` took every failure except a missing or damaged file for one of the whole server.

**Fix.** It continues if the manifest is still readable, which is the rule of 1514. It stops at the second silent file, because each takes 30 s, during which no other location is asked. That answer is `inconclusive`.

**Test.** `TestUnavailableFileHidesNoTransferOfAnotherFile` fails without the fix. `TestSearchSkipsOneSilentFileAndStopsAtTheSecond` states the limit. Its script passes.

**Cost.** One request for the manifest after each such failure. A server with only silent block files holds a search for 60 s instead of 30 s.
