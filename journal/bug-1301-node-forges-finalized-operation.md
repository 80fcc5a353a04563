# 1301: one node forged "is finalized", and an opened account's index

**Found by** an independent test of guards (model-labelled).

**How it showed.** `block-accounts` exited 0 while every signer was stopped, and `open-accounts` printed another member's account as the new one.

**Cause.** That of [bug 1260](bug-1260-submit-trusts-one-node.md). The indices were counted from an unproved `account_count`.

**Fix.** They are counted from a proved state, over verified blocks ([the design and its cost](governance-trust.md)).

**Test.** The cases `finalized` and `other_accounts` of `TestOneFaultyNodeDecidesNoOutcome`, which failed without the fix. The script passes.
