# 1425: a retired key that the operator added was never read

**Found by** an independent test of the bank's side (model-labelled). The manual's remedy for `unverified`, to add the retired key and ask again, worked only after a restart.

**Cause.** `KeyFiles` read its directory again only when asked for a public key that it lacked. No node names a key between two rotations, so nothing asked.

**Fix.** Every search of all keys, for an acceptance code or for business details, first reads the new files, through the optional `sdk.KeyReloader`. `ListKeys` could have done that, but it has no error to return: a file that cannot be read may be the key, so an acceptance then gets an error and not `unverified`. The read is under the stall monitor, like any call of a device.

**Test.** `TestAddedRetiredKeyConfirmsAnAcceptance` failed without the fix. A like test of business details passed without it too, and was dropped.

**Cost.** One listing of the key directory, and a `stat` of each file, when an account's current and opening keys do not confirm a code. An ordinary payment does not get there.
