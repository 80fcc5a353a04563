# Bug 781: a peer's damaged block was reported as a conflict of finalized chains

**Found by** an independent test of the core (model-labelled).

**How it showed.** A returning node logged the error of SYNC-JUMP-4 because the only archive's copy of its finalized block had a flipped bit. It joined a second later.

**Cause.** A peer answers `unavailable` both for damage and for a block of another chain.

**Fix.** Each client's error names both causes. Telling them apart would need a new answer on the wire.

**Test.** Each client's test of a refused anchor asserts the text.

**Cost.** None.
