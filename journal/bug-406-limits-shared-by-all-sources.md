# Bug 406: one host could use up limits that all callers share (partly open)

Found by an independent test of the network (model-labelled).

**How it showed.** 1,024 idle connections from one address closed a peer's handshake, and stalled uploads blocked an API without tokens.

**Cause.** Each limit was one pool, which evicted its oldest entry.

**Fix.** Both count by source address (NET-TRANSPORT-2, API-LIMIT-2).

**What remains,** by reading only: a member's false keys can delay a new node's links, and without tokens one source can occupy all of coot's running requests. Neither was reproduced or tried.

## heron

- **Cause:** The table of handshakes closed its oldest entry, and all requests without tokens shared one body budget.
- **Fix:** The table evicts from the source with the most entries, and forgets an entry at its timeout. Bodies count by source, and overall at four times that.
- **Test:** `TestSourceDisplacesOnlyItsOwnConnections` (and `TestUploadsWithoutTokensAreLimitedForEachSourceAndOverall`) fails without the fix.
- **Cost:** A full table is scanned for each new connection. Bodies without tokens can take 160 MiB instead of 40 MiB.

## coot

coot closed the oldest handshake of any source, had one body budget without tokens, and bounded response frames only for each member. It now evicts and budgets by source. All response frames share 128 MiB; a frame that does not fit cancels the largest incomplete one, because a wait would let slow peers block every fetch. `TestOneSourceDisplacesOnlyItsOwnConnections`, `TestStalledUploadsBlockOnlyTheirSource` and `TestStalledResponsesShareOneBudgetAndBlockNoOther` fail without the fixes. Cost: without tokens, bodies may take 128 MiB instead of 32. What remains: without tokens, one source can still take all 960 running requests.

## teal

The ports closed the oldest connection of any source, and all callers without tokens shared one body budget. Both now go by source. `TestSourceWithTheMostConnectionsDisplacesItsOwn` and `TestUploadsOfOtherSourcesBlockOnlyAtTheOverallBudget` failed with the fix taken out. Cost: a full port scans up to 1,024 entries for a new connection, and bodies without tokens can take 160 MiB instead of 40.

## Across the clients

The conformance case `hostile/sockets_of_one_source` failed on all three clients before (heron on the direct port, coot and teal already on the peer port), and passes now on both ports. The expected failure on a running devnet passed for each client, and is deleted. Neither covers the bug's other parts: false keys, stalled uploads and coot's response budget.
