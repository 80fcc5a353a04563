# 1519: one of two nodes suppressed a submission

**Found by** an independent test of the fix of [bug 1260](bug-1260-submit-trusts-one-node.md) (model-labelled). 0.4.0 has it too.

**How it showed.** No node got the operation, and the command said that it was submitted.

**Cause.** A head with a used nonce skipped the submission, also if only half of the nodes gave it.

**Fix.** Only a majority skips it. A needless submission is refused, and does no harm.

**Test.** `TestFalseNonceOfOneOfTwoNodesSuppressesNoSubmission` failed without the fix. The script passes.

**Cost.** None.
