# 1510: one node's false head refused a key rotation

**Found by** an independent test of the fix of [bug 1260](bug-1260-submit-trusts-one-node.md) (model-labelled). 0.4.0 has it too.

**How it showed.** The draft failed with `operation_expired` or GOV-ACCOUNTKEY-2, beside two correct nodes.

**Cause.** The poll compared only the registry, and took the first such head's position. The account came from one node.

**Fix.** The position and the balance are medians, and the account's owner is polled.

**Test.** The cases `false_position` and `false_account` of `TestOneFaultyNodeNeitherStopsNorChangesADraft` failed without the fix. The script passes.

**Cost.** Each node is asked for the account. A set change's validators, and the unfinalized accounts' keys, still come from one node, which can refuse such a draft.
