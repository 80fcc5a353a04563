# 1100: an existing account was denied without a current proof

Found by an independent test of clients' records (model-labelled). Through nodes that were cut off, `/v1/accounts/{index}` gave 404, and `statement --member` said that the member had no account.

**Cause.** Each caller had to remember that a negative answer needs a current proof.

**Fix.** A proved negative answer is an `AbsenceError`, and `CallCurrent` alone decides whether it stands ([the minimum position](minimum-position.md)). The gateway waits for a current proof if no member has the account.

**Test.** `TestStaleNodeChangesNoAnswer` and `TestStaleNodeChangesNoCommandOutput` failed before. The second also showed that "the period is not closed" rested on a stale node, and that `transfer status` said `included` while another node had the final result. The script passes.

**Cost.** Those answers wait up to a slot. A status that is not final costs one sample of the nodes' proofs.
