# Bug 914: the dashboard showed 0.1 s while payments took 20 s

**Cause.** It timed a slot from its start to its finality. A transfer that waits for room in a block appears in no event, and the chain does not record when it was submitted.

**Fix.** Only the node that acknowledged a transfer knows that time, so the dashboard adds the increases of the nodes' `puddlewick_transfer_finality_seconds`. It also shows pending transfers and full blocks, which rise before a slow transfer is final.

| Choice | Reason |
|---|---|
| A bucket's bound, "≤ 10 s" | Interpolation within the bucket from 20 to 60 s could be wrong by a factor of two |
| The last 15 s that had a transfer | The median of 128 slots stayed at 54 s for over a minute after a stall. A plain window would hide a lone payment after 15 s |
| A slot is full within a thirty-second of the limit | One sender cannot use that part (SEGMENT-SHARE-1), so a bank's file would never fill a block |
| 64 nodes' metrics in a poll | It bounds the cost for 600 nodes. It was not measured |

With 6 nodes, 2 s slots, a limit of 100 and 120 transfers a second, the page showed a median of at most 10 s, a p99 of at most 60 s, and 16 full blocks. The load generator measured 8.3 s and 36 s over the whole run.

**Wrong guess.** That a node's pending count includes forwarded transfers, so that a sum would count them repeatedly. The first version showed the highest node's count: 155, while about 700 were pending. A node counts only what it has acknowledged.

## Segments

A slot's cell opened only its last segment, the segments of a fork covered each other, and the search for a slot stopped refreshing once its first segment was final. A slot of which the first segments had not been downloaded was shown as complete.

## The other faults

| Fault | Fix |
|---|---|
| "Stalled" beside a finalized block that is 0 s old | A report of no quorum is dropped once finality has advanced past it and is current |
| A new devnet node was "unreachable" for a second | The manifest lists it before its process starts, so it has 10 s |
| Two of three equal clients were amber with "-0.0" | A client's share is judged as it is printed. A member's is still exact |
| `UETR` before the value, and abbreviated roots, found nothing | Both are accepted |
| Node problems were below the first screen; rows scrolled on a phone | They follow the figures, and wrap |
