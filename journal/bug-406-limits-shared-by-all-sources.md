# Bug 406: one host could use up limits that all callers share

Found by an independent test of the network (model-labelled).

**How it showed.** 1,024 idle connections from one address closed a peer's handshake, and stalled uploads blocked an API without tokens.

**Cause.** Each limit was one pool, which evicted its oldest entry.

**Fix.** Both count by source address (NET-TRANSPORT-2, API-LIMIT-2).

**Second fix.** By reading, a member's false keys could also delay a new node's links, and one source could occupy all running requests of an API without tokens. Unconfirmed entries are now dialled in rotation by reporter (GRID-LINK-1, NET-PEERS-1), and requests count by source.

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

## Second fix: coot

- **False entries.** The address book kept one address for a key, and links took unconfirmed entries in hash order alone. With the fix taken out, `TestFalseEntriesCostOneRoundOfDials` dials the correct node in round 101 behind 200 false keys, and not in 200 rounds after a false address. The book now keeps an entry for each reporter and takes reporters in rotation, and a failed unconfirmed address backs off alone. That takes at most two rounds.
- **Running requests.** Without tokens, one source could take all 960. It now gets three quarters of them, of the response bytes and of the state downloads. `TestRunningRequestsBlockOnlyTheirSource` fails without the limit. Cost: callers behind one address get 720 requests.
- **Response frames.** The report that they have no common budget no longer holds. Each is reserved from 128 MiB before it is read, and `TestStalledResponsesShareOneBudgetAndBlockNoOther` passes.

## Second fix: heron

heron ordered unconfirmed entries by hash alone, let any reporter replace another's address for a key, and counted all responses without tokens as one member's. It now keeps one report for each reporter and key, takes reporters in rotation for links and at random for peers, prefers the address whose dial failed longest ago, and budgets responses by source. `TestFalseKeysOfOneReporterDelayALinkByOneDial`, `TestReporterWithManyKeysGetsNoMoreDials` and `TestOneSourcesResponsesDoNotLimitAnothers` fail with their fixes taken out. `TestFalseAddressOfOneReporterDoesNotHideAnothers` fails if one report replaces another, but not with only the preference by failed dials taken out. Cost: repeated reports of a key take room in the book.

## Second fix: teal

One slow reader could also hold both copies of a whole state, so that others got 429 for `states/{id}`. Each member, or without tokens each source, now gets one. `TestOneSourceCannotHoldEveryStateCopy` fails without that. Cost: its second concurrent download waits 0.5 s and then gets 429. Without tokens, all sources also shared one member's byte budgets for responses and for answers to batches, so one source's slow readers could use them up. Each source now has those budgets at their former size, half of the overall ones. Before that, `TestSlowReadersExhaustOnlyTheBudgetsOfTheirSource` failed for all three budgets: a second source got no reservation. Cost: without tokens, several sources together can hold 24 MiB of responses and 256 MiB of answers instead of 12 and 128, as several members can. Two sources, like two members, can still fill an overall budget.
