# Bug 731: coot could label a finalized block as unfinalized while it pruned it

Found by a review of coot's API (model-labelled).

**How it showed.** In a test only: a block that was pruned during its request was reported as neither canonical nor finalized.

**Cause.** The lookup and the classification were two reads of the tree.

**Fix.** If the block has gone meanwhile, the lookup is repeated.

**Test.** `TestBlockThatIsPrunedDuringItsLookupIsNotLabelledUnfinalized` fails with the fix taken out.

**Cost.** One more lookup for a block of a side branch.
