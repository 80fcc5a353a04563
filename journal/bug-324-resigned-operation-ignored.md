# Bug 324: an operation that was approved again was never included

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** An operation that is approved again is acknowledged and never included.

By GOSSIP-OPERATION-2 it now replaces a pooled copy that has become invalid.

## heron

heron followed the old GOSSIP-OPERATION-2. A copy with other approvals now replaces a pooled one that is invalid, also among those kept for republication. `TestOperationWithNewApprovalsReplacesItsInvalidCopy` failed without the fix. The script and its control pass. Such a copy costs one check of the pooled operation.

## coot

A pooled operation with other approvals that fails on the head is now replaced, also in the list of submitted operations. `TestResignedOperationReplacesAnInvalidCopy` failed before. The script and its control pass. Cost: one more check for a copy with other approvals.

## teal

teal called an operation a duplicate by its root alone. A pooled copy that has other approvals and fails on the head is now replaced. Test: `TestOperationApprovedAgainReplacesItsInvalidCopy`, seen failing with the fix taken out. The scripts and their controls pass.
