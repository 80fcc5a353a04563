# Bug 783: the runbook for moving a key group lost track of its files

**Found by** an independent test of the fix for [bug 718](bug-718-rollback-kept-pruned-pin.md) (model-labelled).

**How it showed.** The next backup and renewal omitted the moved signer. Its revocation also left a 0.2.0 credential valid.

**Cause.** A new sentence, meant to keep a restore from starting a second signer, did not say where the files should go. The list of files lacked `signer.credential.superseded`.

**Fix.** They stay in the member directory, under `signers/`, and the list has that file.

**Test.** None: only text changed.

**Cost.** None.
