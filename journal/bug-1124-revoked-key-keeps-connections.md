# 1124: a revoked gateway key kept its connections, and locked out its replacement

**Found by** an independent test of instant payments (model-labelled). A copy of the key held 32 idle connections. After the revocation they stayed open, and each payment with the new key was `RJCT AB05`.

**Cause.** A credential was checked only at the handshake and for a request, and connections are counted by member.

**Fix.** Each connection, in either direction, is checked against every new snapshot of the [registry](gateway-registry.md), and closed with its open requests when it fails. The outgoing side had the same mistake: an open request could still take a revoked gateway's acceptance.

**Test.** `TestRevocationClosesConnectionsInBothDirections` failed without the server's check. `TestRevocationAppliesToOpenConnections` suspends the closing, and requires 403 with `CRED-5` for a request that precedes it.

**Cost.** One goroutine for each connection, and one signature verification a second for each connected gateway, also an idle one.
