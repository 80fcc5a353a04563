# Bug 529: a key whose 0.2.0 credential was revoked got a new one

**Found by** an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** After the revoked file was deleted, `member configure` with `--node` issued a new credential and listed the key in `signer.yaml`.

**Cause.** That version's serials are random, so only the file tied the revocation to the key.

**Fix.** If the member has revoked a serial that is not derived, `member configure` issues nothing for a process that has a configuration file but no credential file, and lists no such node. It names the cures.

**Test.** `TestConfigureDoesNotReplaceADeletedCredentialThatMayBeRevoked`, which failed before the fix.

**Cost, and what remains.** After a token's revocation too, a lost credential file needs `credential issue`. That explicit command still admits such a key, as does `member configure` if the process's YAML file was deleted as well: nothing then ties the serial to the key.
