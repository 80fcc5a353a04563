# 1571: a payment passes the policy in an outage that drops packets

Found by an independent test of the outbox's fixes (model-labelled). It is the rest of [1551](bug-1551-failed-submission-passes-policy.md). 0.4.0 has it too.

**Steps.**
1. Run a network with 6 s slots, and a gateway with `--policy` and three nodes. Settle one payment, so that a connection is open.
2. Drop every packet to the nodes' API ports, as with the nftables rule `tcp dport { PORTS } drop`.
3. At once, `PUT` a payment to account 4.
4. Write `blocked_recipients: [4]` to the policy, and wait about a second for the log line `a new policy is in force`.
5. Remove the rule 3 to 10 s after step 2, and read the payment's final result.

**Result.** It settled in 5 of 10 outages with a recorded result, over 2 s and 6 s slots, once after an outage of 10 s. The log then names no void. With `reject with tcp reset` it was `expired` in 4 of 4. On 0.4.0 it settled in 4 of 4.

**Promise.** [freezing.md](../docs/bank/freezing.md): a payment that is "queued and at no node yet, also during an outage" is cancelled.

**Cause.** The policy is asked only when a batch is taken (`takeTransfers`). While no node answers, the pool does not leave the current one, so the request can stay open until `computeSubmitTimeout`, which is two slots and at least 5 s. TCP delivers it when the link returns.

A cancelled request would have arrived too: after an ordinary close, the kernel goes on retransmitting.

**Fix.** The outbox asks the policy every 100 ms about a submission that has no answer. A forbidden payment is voided, and the request is aborted. The batch's other payments are sent again. A connection that has carried a submission has `SO_LINGER` 0, so closing it discards what is unsent.

**Tests.** `TestPolicyAbortsAnOpenSubmission` and `TestCancelledSubmissionResetsItsConnection` failed before. The steps gave `expired` after outages of 3, 6 and 10 s.

**Cost.** With a policy, one goroutine for each open submission. An abort counts as a failed submission. Nodes see such connections end with a reset. A proxy that has received the request can still forward it, as a node can.
