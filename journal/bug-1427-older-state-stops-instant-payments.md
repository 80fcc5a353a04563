# 1427: one node's older state stopped instant payments

Found by an independent test of the gateways (model-labelled). After a minute, each was `RJCT AB05`.

**Cause.** The registry dropped the older state after `Call` had counted it as a success.

**Fix.** That of [1420](bug-1420-old-registry.md).

**Test.** That of 1420. The script passes.

**Cost.** None.
