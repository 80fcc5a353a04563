# Bug 784: after a reorg, a revocation of two serials waited and revoked nothing

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A reorg removed both operations, and the nodes that had taken them restarted. The command waited without a message, while the compromised signer voted.

**Cause.** It submitted only the second operation again, whose nonce was now too high, and ignored the refusals.

**Fix.** A revocation or key rotation that is refused above the head's nonce ends the wait, and `credential revoke` drafts its remaining serials again. Other kinds keep waiting, because a second draft of an issue could apply too (bugs 106 and 708). Resubmitting the first operation was rejected: it may be an earlier command's.

**Test.** `TestRevocationIsDraftedAgainAfterAReorgOfBothSerials` and `TestNonceGapEndsOnlyTheWaitOfARevokingKind` timed out before. The script passes.

**Cost.** After a failover to a node that is behind, the command can exit 1 although the operation later applies. `--timeout` starts again with each draft.
