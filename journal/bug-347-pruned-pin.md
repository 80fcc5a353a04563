# Bug 347: a node never joined if its peers had pruned its pin (the rest is an assumption)

Found by an independent test of the operator's procedures (model-labelled).

**How it showed.** The node stayed syncing, excluded every peer again and again, and `doctor` blamed the peers.

**Cause.** `unavailable` for the pinned block counted as the peer's fault.

**Fix.** The node excludes nobody, looks for a node with the history, and names the cause and the cure in its log, its API and `doctor` (SYNC-PIN-2). It still cannot join if no node has the block: nothing then links the pin to the chain, and dropping the pin would drop its protection.

## heron

- **Cause:** `unavailable` for the pinned header counted as an empty fetch, so correct peers were excluded. A backfill toward the pin asked nobody and logged nothing.
- **Fix:** `syncer/pin.go` implements SYNC-PIN-2 for both phases. If no status covers the next block, the backfill asks the pruned peers, so that their answers count.
- **Test:** `TestPrunedPinIsReportedUntilAPeerHasIt` fails without the fix.
- **Cost:** One dial a slot while the pin is unavailable. A node still cannot join if no node has the block, so the script still exits 1. The extra dials have no test.

## coot

coot took `unavailable` for the pinned block as an empty fetch and excluded the peer. It now follows SYNC-PIN-2. `TestPrunedPinIsReportedAndExcludesNoPeer` fails without the fix, and `join/pruned_pin` passes. Mistake: the first version left the wrong reason in the periodic `syncing` line (`TestSyncLogNamesAPrunedPin`). The original script still fails, because it expects a join although no node has the block. Cost: one more dial a slot in that state.

## teal

teal excluded a peer that had pruned the pin, and its backfill never asked one. It now records those peers, asks again after 8 slots, dials others and names the cause. It keeps the pinned header once any peer has sent it. `TestPrunedPinIsReportedUntilAPeerHasIt` failed with the exclusion put back. The first version left the wrong reason in the periodic `syncing` line. Cost: one dial a slot while the pin is unavailable.

## Across the clients

The conformance case `join/pruned_pin` failed on all three clients before, and passes now, with a peer that lacks the pinned header and with one that lacks only the blocks after it. `doctor` names the cause and the cure; its row in `TestNodeChecks` failed before. The runbooks for a switch and a lost disk export a new pin first.

The finder's script still shows its bug, because it keeps the old pin and expects the node to join, although no peer can prove that pin. In an adapted copy, each client's log and `doctor` must name the cause, and the nodes then restart on the same stores with a new pin. All three joined within two seconds (one run).

**Test of the open case.** `make test-known-bugs BUG=347` is an expected failure. An empty node of each client starts with a correct pin whose block every peer has pruned, and should be ready within 30 s.

**With an archive,** `checkpoint export --wss-checkpoint OLD` links the latest checkpoint to the pruned pin by headers, and checks the pinned block's sets as SYNC-PIN-1 does. The new pin then needs no trusted node (`TestPrunedPinIsRenewedThroughAnArchive`). The node itself reads no archive, so the operator still has to replace the pin, and the expected failure remains.

## Why the rest stays

A pin promises that the node's chain contains that block. Only the headers from it to a current checkpoint prove that, and pruning deletes them.

| Option | Cost |
|---|---|
| Join without the link | The node accepts a chain that retired keys have signed, which is what the pin is for (P1) |
| Keep one header an epoch, and check only its validator set | It accepts a second chain of that same set, so a pin could no longer choose between two |
| Every node keeps every header | 230,400 a day with segments, without bound. That is an archive, which already renews the pin |

It is now assumption A9 in docs/promises.md.
