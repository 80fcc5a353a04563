# Bug 667: a partitioned member could not revoke

**Found by** a review of the fix of bug 614 (model-labelled).

**How it showed.** `credential revoke` failed on a mock node that reached a quarter of the stake.

**Cause.** The fix of bug 614 required a current node for every draft.

**Fix.** A revocation is drafted from any node.

**Test.** `TestRevocationIsDraftedOnAPartitionedNode`, which failed before the fix.

**Cost.** Its nonce can be outdated, and the command must then be repeated.
