# Bug 664: an offline renewal trusted the retired genesis key

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A file that only the retired key had signed got a credential by the current key.

**Cause.** Offline, a renewal after a rotation looked like the preparation of one.

**Fix.** Offline, a key that is not in the genesis trusts only its own signatures, unless `--prepare-rotation` is given.

**Test.** `TestOfflineRenewalTrustsAnotherKeyOnlyToPrepareARotation`, which fails without the fix. The reproduction passes on a live network, with `--prepare-rotation` added to its preparation step.

**Cost.** Preparing a rotation offline needs the flag.
