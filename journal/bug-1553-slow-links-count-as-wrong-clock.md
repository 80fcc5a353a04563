# 1553: slow links between members counted as a wrong clock

Found by an independent test of the gateways' fixes (model-labelled). The fix of 1341 caused it.

With one clock for all processes and a delay of 0.9 s between members, every gateway failed its health check, and gave no `RJCT` for a late payment.

**Cause.** `peer_clock_ms` is behind by the delay of a node's links, so it is only a lower bound.

**Fix.** The upper bound is the node's own clock, but at most 3.5 s later: with a longer delay no instant payment can be answered in time.

**Test.** `TestSlowLinksAreNoWrongClock`.

**Cost.** A gateway that shares its nodes' wrong clock is now noticed from 4.25 s ahead, instead of 0.75 s. A one-way delay of over 4.25 s to most of the stake still fails the health check.
