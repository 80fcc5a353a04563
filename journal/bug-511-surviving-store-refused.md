# Bug 511: the only surviving store is refused (open)

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** After an outage that left one current store, at a member that was admitted or had rotated its key after the other nodes' state, they refused it. Finality stopped, and nodes restored from backups were ready without a settled payment.

**Cause.** NET-SESSION-4 accepts a credential that a node cannot verify only on a connection that it dialled, and only while it is syncing.

No fix was tried. Dialling back would let anyone make a node dial any address, and keeping inbound strangers needs bounds that the specification does not have yet. `make test-known-bugs BUG=511` shows it.
