# Bug 676: after a site failover in a stall, signers waited for a lost branch

Found by an independent test of the core (model-labelled).

**How it showed.** The nodes with the stall's branch went down, and those of another site came back without it. Finality took 34 and 42 slots, and would take longer after a longer stall.

**Cause.** A signer votes only for a block that outranks its last one, so the new branch first had to grow as long as the lost one.

**Fix.** After 8 slots without a vote, the signer lowers that rank to its agreed head's (SIGNER-VOTE-4). The record, the lock and the `commit` rule are unchanged, and the model check has always run without the rank condition.

**Test.** `TestVotingResumesAfterTheVotedBranchIsLost` failed before. The script passes.

**Cost.** None seen.
