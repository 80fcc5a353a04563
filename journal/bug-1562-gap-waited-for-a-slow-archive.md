# 1562: a new gap waited for a slow archive until the node pruned it

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `export --follow` filled an old gap from a slow archive, and the node answered 503 for one block for 3 s. That block was never stored.

**Cause.** The fix of 1517 separated the work by position (after or before the last file), and not by source. A skipped block, or a damaged recent file, then queued behind the old gap.

**Fix.** `repairFromNodes` is the same repair without the other archives. A single export runs it before it reads one, and `--follow` gives it a goroutine, which then requests the full repair. Two repairs can now want the same range, so `addFile` discards a file that overlaps a listed one before it gets its name.

Two options were rejected by reasoning. Repairs in the appending loop would let an old gap and one node's false `earliest_slot` delay every new file. Taking the newest gap first does not interrupt an old gap that has begun.

**Test.** `TestFollowRepairsANewGapBeforeTheNodePrunesIt` fails without the fix. `TestOverlappingFileOfASlowerRepairIsDiscarded` covers the overlap. Its script passes.

**Cost.** One more goroutine, and one more attempt at the nodes for each gap and damaged file in each pass. Both repairs may download the same file.

On a devnet with one transfer and loaded cores, the programs before and after the fixes of 1562, 1566 and 1567 alternated three times, without a fault. The figures are CPU seconds, lowest to highest.

| Input | Command | Before | After |
|---|---|---|---|
| From 30 slots | `export` | 0.29 to 0.34 | 0.30 to 0.34 |
| | `audit` | 0.26 to 0.35 | 0.27 to 0.33 |
| From 100 slots | `export` | 0.68 to 0.88 | 0.69 to 1.04 |
| | `audit` | 0.69 to 1.00 | 0.75 to 0.91 |
| Both | `transfer status` | 0.04 to 0.05 | 0.05 |
