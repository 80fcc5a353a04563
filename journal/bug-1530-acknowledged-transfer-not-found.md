# 1530: an acknowledged transfer was not found in a healthy network

Found by an independent test of the reads (model-labelled). With 40 ms between members, `transfer status ID` sometimes failed with `transfer_not_found` just after the submission. [The minimum position](minimum-position.md) had caused it.

**Cause.** To confirm a status that is not final, the command asked for a node at the highest sampled proof. The only node with the transfer was a segment behind that, and the others had not received it.

**Fix.** If no node at that proof knows the transfer, the first status stands. A final result is accepted from a node at any position.

**Test.** `TestTransferThatOnlyALaggingNodeHoldsIsPending` failed before.

**Cost.** No further request. **Rejected** by reasoning: a retry until the first node has caught up, which takes the whole proof timeout and then fails if that node is cut off.
