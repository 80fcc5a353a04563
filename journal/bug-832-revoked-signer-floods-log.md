# Bug 832: a revoked signer flooded its log with `using node`

**Found by** an independent test of the operator's tools (model-labelled), as a lead, and reproduced on a network.

**How it showed.** The signer wrote 96 such lines in four slots.

**Cause.** A node refuses a credential after its own Hello, so each dial became the current connection for a moment.

**Fix.** The line has the warnings' rate limit for each node, unless it reports a switch from an open connection.

**Test.** `TestRefusedSignerCannotFillTheLog` failed before.

**Cost.** A quick second reconnection to one node is not logged.
