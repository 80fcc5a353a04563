# Bug 127: after a key rotation, one transfer matched for any number of creditors

Found by an independent test of the outbox and the gateway (model-labelled). Three creditors each got `settled`.

**Cause.** A tag under another key was neither confirmed nor a conflict, so no digest was stored.

**Fix.** The tag is compared under the account's other keys (bug 128). If none fits, the first digest is stored in a match record under a derived UETR.

**Test.** `TestTransferWithDeletedTagKeyMatchesOnce`.

**Cost.** One more lookup for a match within the member.

**Alternatives and mistakes.** Storing that digest in the transfer's own record would make `Enqueue` call an unproved creditor settled, and the true one a conflict.
