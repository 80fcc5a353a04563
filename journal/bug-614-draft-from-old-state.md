# Bug 614: an operation was drafted from a state that may be old

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** `governance create` wrote a draft from a mock node that reached a quarter of the stake. Its nonce, and its checks of names and keys, can then be outdated.

**Cause.** Drafts used the first node that answered, unlike the other commands that read the registry.

**Fix.** They use `CallCurrentNode`, and take the head and the finalized state from one node.

**Test.** The `draft` case of `TestOperatorCommandsRefuseAStateThatMayBeOld`, which failed before the fix.

**Cost.** A draft computes the genesis state and can wait two slots. `credential revoke` is a draft too, so it fails on a node that is cut off, until it is given a current one.
