# Bug 207: a node on a congested link was ready far behind (a rare case is open)

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** A node on a congested link becomes ready up to 27 slots behind.

The specification counted a status as fresh from its arrival. Its age is now measured by its `clock_ms` (NET-STATUS-5), only a fresh one vouches, and readiness ends when no peer is current, when a certificate stays ahead, or when over a third of the stake is ahead (SYNC-RETURN-1). `sync/delayed_statuses`, `sync/no_current_peer` and `sync/members_ahead` failed on all three clients before.

That first rule was wrong in two ways. Lagging nodes vouched for each other with fresh statuses, which SYNC-ROUND-6 and `sync/lagging_peers` now cover. And it let one client's false statuses stop every ready node ([bug 502](bug-502-one-client-blocks-readiness.md)).

One later run of `slow_link_stays_ready.py` still had teal answer briefly 45 slots behind, while coot lacked the fix of bug 535. The cause is not known; the lagging nodes there belong to members with three quarters of the stake, which is outside A4 once they lose their other peers.

**Test of the open case.** `make test-known-bugs BUG=207` is an expected failure. Three nodes without stake, of three of the four members, lose all peers, and then only the links between them recover. None should become ready over 8 slots behind the finalized block. This models the suspected cause with blocked links; it does not throttle any.

## heron

heron dated a status by its arrival, and a ready node never compared its head with its peers'. It now uses the status's own clock for vouching and for SYNC-RETURN-1 (b), and implements (d), the certificate case of (c), the certificate test of exit (b) and SYNC-ROUND-6. These tests failed without their rules: `TestDelayedStatusesDoNotVouch`, `TestReadinessEndsWithoutACurrentPeer`, `TestReadinessEndsOnlyIfMoreThanAThirdIsAhead`, `TestRecentCertificateOfAMissingBlockKeepsTheNodeSyncing` and `TestLaggingPeersDoNotOutweighReadyPeersWithDelayedStatuses`. `congested_link_becomes_ready.py` and its control passed before the last two rules. With them, `slow_link_stays_ready.py` passed 3 of 3 runs and its control. An older test fixture sent statuses with a clock of 0; it now sends the right clock and the `Synced` frame.

## coot

coot counted a status as fresh from its arrival. It now uses the status's own clock, both for vouching and for staying ready, and counts silent peers whose last status was ahead. `TestOnlyFreshEstablishedStakeVouches` and `TestReadinessEndsWithItsEvidence` failed before, and `congested_link_becomes_ready.py` and its control pass.

That was not enough: `slow_link_stays_ready.py` still failed 5 of 5 runs, with coot up to 22 slots behind. A dump of coot's peers at the exit showed that the other lagging nodes vouched with fresh statuses, while those of the up-to-date peers were 7 to 20 s old and so disputed nothing. Exit (b) now counts a ready peer whose status is not fresh as having a better head, unless a ready peer with a fresh status agrees with the node. It also waits while a verified certificate of the last 32 slots is above the head. Without the "unless", three conformance cases failed, because one silent peer blocked the exit. `TestLaggingPeersDoNotOutvoteDelayedReadyOnes` and `TestRecentCertificateAboveTheHeadKeepsTheNodeSyncing` failed before. With coot as every node, 4 of 4 runs of about 40 slots then passed, at most 4 slots behind.

Cost: a node whose clock is over 5 slots from all of its peers' is not ready, and after an outage dead connections or an unavailable certified block can delay exit (b).

## teal

teal counted a status as fresh from its arrival. Only a status written within two slots now vouches, and a node without a current peer returns to syncing. That was not enough: the slow-link script still showed teal 23 slots behind. A log of its passes showed the lagging nodes, of different staked members, vouching for each other, because their own connections carried no blocks. A recent certificate without its block, and late statuses of ready peers, now block that exit. Test: `TestOnlyAFreshStatusOfAnEstablishedPeerVouches`, `TestDelayedStatusesDoNotKeepANodeReady`, `TestLaggingPeersDoNotMakeEachOtherReady`, seen failing with the fix taken out. In three later runs teal was at most 4 slots behind. The congested-link script passed with the first part. The controls were not run. Cost: a node on such a link answers 503 for longer.
