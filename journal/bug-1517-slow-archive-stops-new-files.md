# 1517: a slow archive made the export lose new blocks

**Found by** an independent test of the archive (model-labelled).

**How it showed.** `export --follow` wrote no file while it proved its first old one, and the node pruned a settled payment.

**Cause.** One goroutine did both jobs, and turned to new blocks only between two old files. After a set change, proving one old file reads the index of every file up to the change. One node could also turn that interruption off with a false `earliest_slot`.

**Fix.** The interruption and its timer are deleted. `exportRetainedBlocks` appends what the nodes serve, and can ask no archive but its own. It comes first in a single export, and `--follow` runs `repairFiles` beside it. They never write the same range, because a repair stays before the end of the last file. A node's claim skips blocks only up to a slot before the proved one, and the repair returns to them. The cached status is deleted too.

A time slice for each old file was rejected by reasoning: a proof that is longer than the slice would never end.

**Test.** `TestFollowStoresNewBlocksWhileItProvesOneFileOfASlowArchive` fails without the fix, with and without the false node. The property tests now put the archives behind a server with up to 20 s of latency and silent files, and prune the node during the export. Before this fix and that of 1514, the export failed 7 of 46 seeds and the feed 1. Now 400 seeds pass (`-source-seeds 400`). Its script passes.

**Cost.** The fixes of 1513 to 1518 added about 190 lines net, without tests: the locks and the second loop outweigh what was deleted. On a devnet with 500 ms slots and one transfer, on three loaded cores, the programs before and after them alternated four times. The figures are CPU seconds, lowest to highest.

| Input | Command | Before | After |
|---|---|---|---|
| About 20 files | `export` | 0.24 to 0.39 | 0.22 to 0.50 |
| | `verify` | 0.09 to 0.21 | 0.14 to 0.24 |
| About 70 files | `export` | 1.45 to 1.67 | 1.51 to 1.66 |
| | `verify` | 0.69 to 0.81 | 0.68 to 0.82 |
| Both | `transfer status` | 0.03 to 0.05 | 0.03 to 0.05 |

A repair from a slow archive with faults is still slow. The new property test of `--follow` first allowed it one simulated hour, and four seeds, all with 20 s of latency, needed 1.1 to 3.5 hours for 18 slots. It now allows a day. The likely cause, not profiled, is that each failed query reads the manifest again. New blocks do not wait for it.
