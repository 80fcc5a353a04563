# 1183: the export left out blocks that another archive had intact

**Found by** an independent test of the archive (model-labelled).

**How it showed.** One flipped bit cost all later files of that archive, and one that began at a segment was left out entirely.

**Cause.** The export knew only two positions to skip to, both plain.

**Fix.** It continues at each start of a source's range or file, and bisects the blocks in between.

**Test.** `TestExportStoresEveryBlockThatASourceServes` fails on 0.4.0. Its script passes.

**Cost.** The blocks between the last record and a damaged block stay a gap, because a file needs a record or a successor. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
