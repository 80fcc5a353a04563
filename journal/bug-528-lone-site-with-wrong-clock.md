# Bug 528: a lone site with a wrong clock silences its signers (open)

Found by an independent test of the signer's fixes (model-labelled).

**How it showed.** After an outage, one site with 37.5% of the stake came back first, an hour ahead. Its signers' records moved by that hour, and finality stopped.

**Cause.** The clock stake counts members. A site with nodes of members that hold three fifths of the stake looks like three fifths, if it hears no other node.

Counting each member by the share of its live nodes fixed the case in which the other sites are reachable ([bug 212](bug-212-wrong-clock-silences-signers.md)). The rest needs evidence from the key groups themselves, which the wire does not have, and was not tried. `make test-known-bugs BUG=528` shows it.
