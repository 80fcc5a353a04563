# 1186: verify accepted a file that lacked blocks of its range

**Found by** an independent test of the archive (model-labelled).

**How it showed.** It said "up to the finalized slot 14" for an archive of four blocks.

**Cause.** A record counted as the proof of a file, wherever its range ended. The start of a range after a gap was not checked either.

**Fix.** A range that ends after its record needs a successor. The first block's justified position, which is an ancestor's, must precede the range.

**Test.** `TestVerifyNeedsAProofOfTheEndOfTheLastRange` and `TestVerifyFindsOmittedBlocksAtTheStartOfTheArchive` fail on 0.4.0. Its script passes. After a gap, omitted blocks that the first stored one does not name as justified still pass: only the parent's header would show them.

**Cost.** None on a path without failures. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
