# 1445: the export omitted the last blocks of another archive

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** It copied only up to the last multiple of `--file-slots`.

**Cause.** A file needed a proof at or after its target, and was never shortened.

**Fix.** `exportShorterFile` halves the file until a source can prove it.

**Test.** `TestExportStoresEveryBlockThatASourceServes` fails on 0.4.0. Its script passes.

**Cost.** None on a path without failures. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
