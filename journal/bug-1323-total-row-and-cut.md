# 1323: the advised last total row did not detect a cut

Found by an independent review of the bank's side (model-labelled). A file of 10 payments and a `Total` row was cut after the fourth, and 4 were paid with exit status 0.

**Cause.** The manual advised a protection that the cut removes.

**Fix.** A total above the header is now checked ([1246](bug-1246-conditions-above-header.md)), and survives any cut. The manual advises that or `--expected-total`. A last `Total` row is still compared, and still excludes second readings.

**Limit.** Without either, a file that is cut between two rows has the bytes of a correct one ([906](bug-906-file-cut-between-rows.md)).

**Test.** `TestTotalAboveHeaderDetectsEveryCut` fails on fc491c25. The fix costs nothing for each row.
