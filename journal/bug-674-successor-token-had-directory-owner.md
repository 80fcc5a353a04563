# Bug 674: a successor token belonged to its directory's owner

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Run as root on a node directory with a link to root's token, the preparation of a rotation wrote a valid token that the node's user could read.

**Cause.** A new file got the owner of its directory.

**Fix.** A successor gets the owner of its token.

**Test.** `TestSuccessorHasTheOwnerOfItsToken`, which failed before the fix. It needs root. The reproduction passes.

**Cost.** None.
