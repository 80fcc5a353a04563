# Bug 549: a site whose clocks drifted ahead silenced its signers

Found by an independent test of the fixes of the signer and the tools (model-labelled).

**How it showed.** Half of the stake drifted 70 slots ahead. After the correction, finality took those 70 slots to return.

**Cause.** Any recent head confirms a signer's clock (SIGNER-CLOCK-2), and the site's own blocks supply one.

**The attempt.** In a stall, a node built and offered nothing while two fifths of the stake had clocks over 8 slots behind its own. All three clients implemented that, and with coot alone finality returned about a slot after the correction. But it made other stalls last ([bug 679](bug-679-slow-clocks-made-stalls-last.md)), so it was undone. A rule would have to count the clocks of signers, not of nodes.

Confirming only by certificates would catch small steps, but a slewed clock takes the monotonic clock along.

**Fix.** In version 3 nodes [relay the signers' clocks](signer-clocks.md), and a signer stops once over a third of the stake is 8 slots behind it.

**Tests.** `TestDriftingMinorityMovesNoWatermarkFarAhead`, and `finality/drifting-site.yaml`, which failed with the earlier signer.
