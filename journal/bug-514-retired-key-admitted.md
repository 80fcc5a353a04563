# Bug 514: a retired member key could be admitted under the member's name

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After `member add-node` and a rotation, `change-set --add` advised admitting the contribution. That succeeded, and the retired key could approve operations.

**Cause.** Only `add-node` signed the contribution again. The member was looked up by key alone, and no tool compared a new member's name with the active ones.

**Fix.** `member configure` signs the contribution with a rotated key. `change-set` names that cure. `create admit-member` and `sign` refuse an active member's name in any letter case, as the genesis does.

**Test.** `TestContributionOfAFormerKeyIsNotAdmitted` and `TestConfigureSignsTheContributionWithARotatedKey`. Both failed before the fix.

**Cost.** Signing the readmission of a removed founder needs `--node` or `--checkpoint-bundle`.

**Rejected, and what remains.** The chain still accepts a repeated name: a new rule there could invalidate finalized blocks.

The finder's script passes in a copy that also signs the rotation with the next key, as `governance submit` now requires.
