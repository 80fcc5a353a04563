# Bug 335: the clients answered some requests differently

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** The clients answer some requests differently; heron gives a short page of headers at a gap.

API-EDGE-1 now decides each case. A node that has synced from a checkpoint has no earlier state, and the specification now says so; `api_answers_after_checkpoint_sync.py` still exits 1 for that 404 alone.

## heron

heron kept empty query values, routed before it parsed the query, allowed `HEAD` on `events`, and ended a page of headers at a gap. It now follows API-EDGE-1. `TestEdgeCasesOfRequests` and `TestHeadersAcrossAGapAreUnavailable` failed without the fixes. `api_edge_differences.py` and its control pass. In `api_answers_after_checkpoint_sync.py` the three clients now agree, but it still exits 1 for the 404 on a state before the anchor, which the specification now allows.

## coot

coot now parses the query before it routes, counts the 10,001st item only if it is complete, and answers a status query with item errors while a pin is not established. `TestMalformedRequestsPrecedeOtherErrors` failed before for the first two. `api_edge_differences.py` passes. In `api_answers_after_checkpoint_sync.py` the clients now agree, but it still exits with 1 for the 404 of a state before the anchor, which the spec now allows. Both controls pass.

## teal

teal already gave the answers that the specification now lists, and is unchanged. The first script passes. The second still reports the 404 for a state before the anchor, which teal does not rebuild and the specification now allows.

## The state before an anchor

Allowing the 404 was a weaker promise, since that state exists. A finalized slot whose state a node does not keep now gives 410. The case `join/state_before_anchor` failed without the fix: [heron](bug-335-heron-state-gone.md), [coot](bug-335-coot-state-gone.md), [teal](bug-335-teal-unavailable-state.md). It costs nothing.
