# 1516: one node's delayed proof outvoted two correct nodes

**Found by** an independent test of the fix of [bug 1260](bug-1260-submit-trusts-one-node.md) (model-labelled). That fix caused it.

**How it showed.** On version 1, a draft got nonce 7 instead of 0.

**Cause.** The poll left out nodes whose proof was over a slot behind another's. A node that answered just after a checkpoint was then a majority of one.

**Fix.** A node is left out only if its chain lacks the highest proved block, which it is asked for afterwards.

**Test.** The case `delayed_proof` of `TestOneFaultyNodeNeitherStopsNorChangesADraft` failed without the fix. The script passes.

**Cost.** One more request to each node if their proofs differ.
