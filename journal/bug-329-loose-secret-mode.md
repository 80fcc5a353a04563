# Bug 329: secrets with mode 0644 were accepted and written

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** `credential renew` wrote a new token into a file that others could read. Nodes and the gateway accepted such a TLS key.

**Cause.** An atomic replacement keeps the existing file's mode, and `tls.LoadX509KeyPair` checks none.

**Fix.** A renewal sets mode 0600 before it replaces a token. The refusal of a TLS key is a change in each server.

**Test.** `TestRenewedTokenIsReadableOnlyByItsOwner`, which failed before the fix.

**Cost.** A token that another user read through its group needs a copy of its own.
