# Bug 723: heron told the operator to delete acknowledged transfers

Found by reading what follows one flipped bit in a stored block (model-labelled). A Go test reproduced it.

**How it showed.** A start that had to replay a damaged finalized block ended with "delete the directory to sync again". The directory still had its held transfers, and the message did not say that they must be sent again.

**Cause.** The chain had a message of its own for damage, beside the store's.

**Fix.** Both use the store's, which says to move the directory away and to resubmit.

**Test.** `TestRestartWithADamagedFinalizedBlockWarnsOfLostTransfers` failed without the fix. The fix costs nothing.

**Not done.** The node could fetch that block from a peer, but until then it would have to run with an earlier finalized block than it has reported. NODE-STORE-3 allows the exit.
