# Bug 672: a renewal trusted the retired key in a checkpoint bundle

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** With a bundle from before a rotation, a file that only the retired key had signed got a credential by the current key.

**Cause.** The fix of bug 664 treated a bundle as current.

**Fix.** It applies to every source but `--node`. The bundle's revocations still count.

**Test.** `TestOfflineRenewalTrustsAnotherKeyOnlyToPrepareARotation/bundle`, which fails without the fix. The reproduction passes.

**Cost.** Preparing a rotation with a bundle needs `--prepare-rotation`.
