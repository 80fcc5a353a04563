# One meaning of pruned

**The problem.** Fifteen bugs of 0.4.0 lay where a source of history lacks something. Each reader had its own rule for which failure to skip, where to continue, and when to say "pruned".

**The test came first.** `internal/archiver/sources_test.go` gives a pruning node, a stale one and two archives random ranges, and each file one of eight faults. The export must store every block that a source serves and report completeness exactly, and the feed may say "pruned" only for a block that no source lists. On 0.4.0 the export failed 22 of 40 seeds, and the feed 5.

## Decisions

The alternatives were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who says "pruned" | `sdk.Call`. Only `AllFailedWith(err, ErrHistoryUnavailable)` means that; `errors.Is` means that some node lacks it now | A function that readers call afterwards, which each new one can forget |
| A backfill that ends during the call | The call is repeated once every node has said that it will fetch no more | A cached state of the nodes, which a wiped disk outdates |
| A damaged or forged file | Try later, as ARCHIVE-READ-1 says. An operator can repair it | 410, on which a bank might give the history up |
| Which source forged an answer | Nobody decides. `TrySources` repeats the proof with each source first, named in the context | Verifying inside the archive: a consistent false chain of headers fails only at its end. Rotating a shared order, which concurrent reads would skip over |
| A node that does not answer | The next node | The archive, which would hide a silent node from the pool |
| Where to continue | `FindNextAvailable`, whose ranges end at every boundary of a source's range or file | Merged ranges, in which one bad file hides the rest (1183) |
| Within a bad range | Halve the file from either side, and repeat while a gap shrinks | Skipping one block at a time, which costs a plan for each block of a forged archive |

## What was wrong at first

- With the first fix, one of the 40 seeds left a gap without a block, between two sources. `fillGap` closes it from the archive's own headers.
- Of 400 seeds, three stopped the feed at the same kind of seam (`listBlocksAfterSlot`). Three more lost blocks because the first archive's record stretched a file over a damaged block. These six are now fixed seeds. A reader still cannot cross whole empty slots that no source lists; an export can.
- Continuing after every failure made a hung server cost 30 s for each attempt. Hence the suspension of 1442.
- The first test of `exportRetainedBlocks` passed without it, because its archive was not slow enough.
- Interleaving new blocks between old files was not enough, and the suspension was too wide. The property test had no slow or silent source. See [1517](bug-1517-slow-archive-stops-new-files.md) and [1514](bug-1514-silent-file-hides-archive.md).

## Size

The aim was less code, and it was missed. Without tests, these changes added about 920 lines of Go and removed about 350. The three classifications and `skipPrunedBlocks` were about 60 lines. What replaced them does more: retries by source (110 lines), ranges with ends (90), the export's search and interleaving (170), and the index copy, sizes and suspension (150).

## Cost

A devnet of four nodes with 500 ms slots and files of four slots ran on the same three shared cores. 0.4.0 and the new program alternated, four times each. The figures are CPU seconds, lowest to highest. The statement is that of one member, from the archive. They precede the last changes to the failure paths.

| Input | Command | 0.4.0 | Now |
|---|---|---|---|
| 8 files, 32 blocks, 1 transfer | `export` | 0.24 to 0.29 | 0.25 to 0.29 |
| | `verify` | 0.11 to 0.13 | 0.13 to 0.14 |
| | `statement` | 0.05 | 0.04 to 0.05 |
| 41 files, 162 blocks, 100,278 transfers | `export` | 1.15 to 1.35 | 1.30 to 1.75 |
| | `verify` | 0.67 to 0.82 | 0.69 to 0.83 |
| | `statement` | 0.53 to 0.73 | 0.65 to 0.80 |

The large export's median rose by 17%, and its wall time from 0.95-1.36 s to 1.18-2.32 s. The likely cause, not profiled, is that it reads each index back and writes a second durable file, here for every four blocks. The copies took 70 KB beside 13.2 MB. The other ranges overlap or touch.
