# Bug 508: idle connections ended a node under a low descriptor limit

Found by an independent test of the core (model-labelled).

**How it showed.** 1,020 idle connections ended coot and teal under a limit of 1,024.

NET-TRANSPORT-1 now has the connection limits fit the descriptor limit.

## coot

Below 10,240 descriptors coot now lowers its limits on handshakes, API connections and other members' direct connections in proportion, so that half remain. `TestConnectionLimitFitsALowDescriptorLimit` failed before. With a limit of 1,024, coot survived 4,080 connections to its three ports.

## teal

teal's connection limits ignored the limit on descriptors. Together they now take at most half of it. Test: `TestLimitsLeaveHalfOfTheDescriptors`, seen failing with the fix taken out. The script passes on all three ports; its control was not run.
