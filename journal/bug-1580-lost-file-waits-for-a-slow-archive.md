# 1580: a lost file is not noticed while a slow archive fills a gap

Found by an independent test of the archive's fixes (model-labelled). It is the rest of [1562](bug-1562-gap-waited-for-a-slow-archive.md), which names a damaged recent file too.

**Steps.** Use a devnet with slots of 500 ms, four in an epoch, and one node with `retain-epochs: 8`. Once it has pruned slot 30, export another node with `--file-slots 1`, and serve that archive with a delay of 1 s for each block file. Run `archive export --follow --node PRUNED --archive SLOW` into an empty directory. Send a payment, and delete its block file once that is written.

The export writes 11 more files in 21 s and logs nothing about the lost one. The node then prunes its blocks, and the file is never replaced. Without the delay it is replaced.

**Promise.** [The archive](../docs/operator/archive.md): the export verifies "256 MiB after each new file", and replaces a missing or damaged file if any source has its blocks (H8).

**Cause.** `repairFromNodes` replaces only the files that the manifest marks as damaged. After the start, only `scrubFiles` marks one, and it runs in `repairFromAllSources`, after `completeArchive` has read the slow archive.

**0.4.0** does not get that far: it writes no new file during that repair (1517).

**Fix.** `scrubFiles` runs before `repairFromNodes`, in its goroutine, which waits for no other archive.

**Test.** `TestFollowReplacesALostFileWhileASlowArchiveFillsAGap` fails without the fix. Its script passes.

**Cost.** A repair from the nodes starts after up to 256 MiB are read. That was not timed.
