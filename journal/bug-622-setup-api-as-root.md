# Bug 622: `credential setup-api` as root left files that the node could not read

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** In another user's directory, `api-key.pem` had mode 0600 and belonged to root.

**Cause.** New and atomically replaced files belong to the writer. `credential renew` and `issue` wrote in the same way.

**Fix.** As root, `durable.UpdateFile` gives a file its previous owner, or a new one that of its directory, before the rename.

**Test.** `TestSetupAPIAsRootKeepsTheOwnerOfTheNodeDirectory`, which failed before the fix. It is skipped without root.

**Cost.** A token that root writes into a user's directory belongs to that user. `keys generate` is unchanged, and the runbook says to `chown` its key.
