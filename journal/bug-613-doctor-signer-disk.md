# Bug 613: `doctor` did not check a signer's disk

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** It printed a `disk` line only for the node's `datadir`.

**Cause.** The check was part of the node's checks only.

**Fix.** The signer's `datadir` gets the same check.

**Test.** `TestSignerDataDirectoryHasADiskCheck`, which failed before the fix.

**Cost.** A directory with both processes has two `disk` lines.
