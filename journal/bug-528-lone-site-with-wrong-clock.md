# Bug 528: a lone site with a wrong clock silenced its signers

Found by an independent test of the signer's fixes (model-labelled).

**How it showed.** After an outage, one site with 37.5% of the stake came back first, an hour ahead. Its signers' records moved by that hour, and finality stopped.

**Cause.** The clock stake counts members. A site with nodes of members that hold three fifths of the stake looks like three fifths, if it hears no other node.

Counting each member by the share of its live nodes fixed the case in which the other sites are reachable ([bug 212](bug-212-wrong-clock-silences-signers.md)). The rest needed evidence from the key groups themselves.

**Fix.** In version 3 nodes [relay the signers' clocks](signer-clocks.md).

**Tests.** `TestSiteWithoutAMajorityOfSignersMovesNoWatermark`, and `finality/site-with-wrong-clock.yaml`, which failed with the earlier signer.
