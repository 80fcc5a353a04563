# Bug 799: coot could not rebuild its index after replacing a damaged block (open)

**Found by** an independent test of the latest fixes (model-labelled).

**How it showed.** Each start exited with a wrong checksum after `chain/index` was deleted.

**Cause.** The rebuild reads the discarded copy, which is not always marked.

No fix was tried.
