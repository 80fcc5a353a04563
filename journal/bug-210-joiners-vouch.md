# Bug 210: joining nodes vouched for their members

Found by an independent test of the nodes (model-labelled).

**How it showed.** Nodes that are still joining vouch for their members.

A status did not show whether its sender had ever been ready. Session frame 7 now does (NET-STATUS-4); 0.2.0 skips it, so the wire version is unchanged. Letting only ready peers vouch would have stopped a network that restarts as a whole. The conformance case `sync/joining_peers` failed on all three clients before.

## heron

heron counted any peer that completed a pass. It now sends and reads the `Synced` frame, and only established peers vouch. `TestJoiningPeerVouchesOnlyAfterItsSyncedFrame` failed without that. The script with `--client heron` and its control pass, but it had not shown the bug on heron before either.

## coot

coot let any live peer vouch. It now sends and reads `Synced`, and only established peers vouch. The case `joining peer` of `TestOnlyFreshEstablishedStakeVouches` failed before. The script and its control pass. The conformance case `sync/pause` then failed once: a vouching peer without blocks kept the only server excluded for 32 slots. An excluded peer is now used again if no other has the waiting proof's source (`TestExcludedPeerIsUsedIfNoOtherHasTheWaitingSource`, which failed before).

## teal

teal let any live peer count for its member. Only one that has sent `Synced` or a ready status now vouches. Test: `TestOnlyAFreshStatusOfAnEstablishedPeerVouches`, seen failing with the fix taken out. The script passes with teal as the returning node.
