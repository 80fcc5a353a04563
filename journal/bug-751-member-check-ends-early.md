# Bug 751: a gateway took a mistyped `--member` for the bank

**Found by** a review of the fix of bug 688 (model-labelled), and reproduced in a test. A gateway that started before its key was finalized kept a mistyped `--member`, and so served another member's incoming payments.

**Cause.** The check compared `--member` only with the owners of the keys, and passed if no account had one.

**First fix.** It repeated each minute until an account had one. With a key that no account ever gets, `--member` stayed unchecked. Refusing all queries meanwhile would have stopped a gateway that only receives.

**Fix.** While no account has one of the keys, `--member` must be the member of the API token or, without a token, of the node. A node that needs no token listens only on loopback, so it is the bank's own without `--own-nodes`. Until one matches, every request but `/metrics` gets 503, and the outbox follows no member. A mismatch does not end the gateway: a member without a node uses another's, and its key may yet be finalized. The check needs no current proof any more, so it also passes in a stall.

**Tests.** `TestGatewayWithAMistypedMemberStoresAndAnswersNothing`, `TestMemberCheckPrefersTheTokenToTheNode` and `TestMemberCheckRefusesAKeyThatIsFinalizedLater` fail if `compareIdentity` accepts every member.

**A wrong guess.** A mismatch first waited the whole minute for its next check, which delayed the verdict after a stale node. The interval now doubles from a second.
