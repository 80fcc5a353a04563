# Bug 329: secrets with mode 0644 were accepted and written

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** `credential renew` wrote a new token into a file that others could read. Nodes and the gateway accepted such a TLS key.

**Cause.** An atomic replacement keeps the existing file's mode, and `tls.LoadX509KeyPair` checks none.

**Fix.** A renewal sets mode 0600 before it replaces a token. Each client and the gateway refuse a TLS key that group or others can read.

**Test.** `TestRenewedTokenIsReadableOnlyByItsOwner`, which failed before the fix. For the TLS key: `TestTLSKeyMustBePrivate` (heron), `TestTLSKeyWithLooseModeIsRefused` (coot), `TestTLSKeyThatOthersCanAccessIsRefused` (teal) and `TestListenRefusesAReadableTLSKey` (gateway).

**Cost.** A token that another user read through its group needs a copy of its own.
