# Bug 529: a key whose 0.2.0 credential was revoked got a new one

**Found by** an independent test of the signer's and the credentials' fixes (model-labelled).

**How it showed.** After the revoked file was deleted, `member configure` with `--node` issued a new credential and listed the key in `signer.yaml`. `credential issue` admitted the key too.

**Cause.** That version's serials are random, so only the file tied the revocation to the key.

**Fix.** If the member has revoked a serial that is not derived from a key, a key without its credential file gets nothing unless it is known to be new. `member init` and `add-node` record that in an empty `*.credential.unissued`, which `member configure` removes with the first credential. `credential issue` has only a public key, so it refuses until the operator confirms with `--never-revoked`.

The first fix took a missing YAML file as the sign of a new key, so deleting that file too defeated it. Any evidence of earlier use can be deleted; evidence of being new fails safely.

**Test.** `TestConfigureDoesNotReplaceADeletedCredentialThatMayBeRevoked`, `TestConfigureDoesNotAdmitARevokedKeyAfterItsConfigurationIsDeleted` and `TestIssueRefusesAKeyThatMayBeRevoked`, which failed before the fix.

**Cost.** A token's revocation looks the same, so after one, `credential issue` with `--node` or a bundle needs the flag for each new key. So does a key that 0.2.0 generated and never configured. Offline commands know no revocations, as before.
