# Bug 706: the fence of an old record could be too low (partly open)

Found by an independent review of the changed promises (model-labelled), by reading.

**How it showed.** Assumption A2 excluded an old record on a delayed link after the fix of bug 225. The promise of 0.2.0 included it. In a test of the signer's core, it voted twice for one slot.

**Cause.** The fence allowed for a link's delay only if the record was missing. Slow clocks on the signer and its nodes hide such a delay: every status seems timely.

**Fix.** Only a round trip reveals the delay. A node asks its peers when a signer attaches, and tells the signer when all have answered (SERVE-12). A signer with a record sets its fence after that, or after 4 slots. A2 is as strong as in 0.2.0 again.

**Test.** `TestFenceCoversDelayedLink/old_record_and_wrong_node_clocks` voted twice before. The model no longer excludes old records, and signs twice in 315 cases without the wait.

**Rejected.** The margin of a missing record at every start would add four slots to each recovery. A file's change time shows a copy, but not a restored disk image.

**Cost.** A restart waits one round trip. It waits 4 slots if one of its nodes has a peer that hangs, or runs 0.2.0.

**What failed.** At first one node's answer ended the wait. An independent test of the core (model-labelled) made real programs sign twice through a node whose only peer was at its own site. Each usable node must now answer; the case `old_record_and_one_isolated_node` failed before, and the script passes.

**What remains.** The wait and the margin for a missing record both allow for a delay of 4 slots. A longer one, with a site's clocks as slow, still leaves the fence too low. Only an unlimited wait would cover it, and one hung peer or 0.2.0 node would then stop the signer. `TestFenceCoversALinkDelayOfEightSlots` is the expected failure.

## coot

After `Attach`, coot sends `routes` to each live peer, and then a status and `PeersAnswered`; signers that attach meanwhile share the next set (SERVE-12). `TestPeersAnsweredNeedsRequestsFromAfterAttach` and `TestPingEndsAfterTheLastLivePeer` fail with the fix taken out. Neither uses a signer or a delayed link. Cost: one request to each peer when a signer attaches.

## heron

heron sends `routes` to each live peer after an attachment, and then a status and `PeersAnswered` (SERVE-12). `TestPeersAnsweredFollowsEveryAnswerOrDisconnection` and `TestSignerThatAttachesDuringARoundTripWaitsForTheNext` fail with the frame taken out. Cost: one request to each live peer for each set of attachments.

## teal

teal sent no `PeersAnswered`. After `Attach` it now sends `routes` to each live peer, and sends the frame when each has answered or disconnected (SERVE-12). `TestPeersAnsweredFollowsARoundTripThatBeganAfterAttach` fails without the fix. Telling a disconnection from a reset showed another mistake: the reset by a closed connection wraps `io.EOF`, so it passed for the end of a response. `TestDisconnectionDiffersFromAStreamReset` fails without that fix. Cost: one request to each live peer when signers attach.
