# 1441: a manifest that was rebuilt without a node made verify condemn intact files

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** `verify` listed each file after a set change, for which the manual says to move it away.

**Cause.** Only nodes have the handoffs, and `verify` blamed a record whose set it did not know.

**Fix.** It lists the manifest instead, and says that the next export adds the handoffs. `verify` and `audit --archive` still fail until then, since nothing proves those files.

**Test.** `TestVerifyBlamesAManifestThatLacksHandoffs` fails on 0.4.0. Its script passes.

**Cost.** None on a path without failures. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
