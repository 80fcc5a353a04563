# 1551: a payment whose submission had failed passed the policy

Found by an independent test of the outbox's fixes (model-labelled).

Every connection to the nodes was reset from just before a payment arrived. The bank then blocked its recipient, and it settled after the outage.

**Cause.** An attempt to submit counted as a submission, so the policy was not asked again.

**Fix.** The outbox cannot tell a lost request from a lost answer, and need not. The policy is asked before each submission that no node has acknowledged to this process. If a node has the transfer after all, the void stands for it as for another outbox's, and the result is `settled`. `DELETE` still leaves a payment after its first submission.

**Test.** `TestPolicyAppliesUntilANodeAcknowledges`, with a refusal, an outage and a lost answer, each with and without a restart.

**Cost.** After a restart with a stricter policy, the log can name a void that loses, and the outbox reads that account's queue from the node.
