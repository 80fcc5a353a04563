# The load generator

## Problem

It must offer 20,000 transfers/s open-loop, time each one as its bank sees it, and check every result, without taking the nodes' CPU time. With epoch checkpoints, millions of transfers are unfinalized at once.

## How a bank observes

| Option | Cost at 20,000/s with 40 banks (computed, not measured) |
|---|---|
| Poll each id | Millions of lookups a slot, on the nodes that are being measured |
| Each bank reads its feed | 40,000 JSON items/s, and each node scans every block once for each of its members. It shows no inclusions |
| Each bank downloads each block | 40 copies, 100 MB/s |
| **Each bank takes the time from its own node's events, and a block is downloaded once** | One copy, 2.6 MB/s |

The last was built. A block is the same on every node, so sharing it changes no observation. The event's time is taken when it is read from the socket, before any download, so the figures leave out the download that a real bank would need.

Its weakness is that results come from blocks, so a node's status endpoint could be wrong unnoticed. Each bank therefore also queries final statuses and compares them: one in ten from the command, all from the library by default.

Inclusion is timed for the block that was finalized, not the first block that had the transfer, which would flatter a network with reorgs.

## Failures that give no error

Resending everything that is overdue would multiply the load exactly when the network is saturated. A bank instead queries only each sender's oldest waiting transfer, and resends only on `transfer_not_found`. A node verifies a signature before it finds its pool full, so after `pool_full` the batch shrinks to what was accepted.

The first version never went back to a bank's own node. A node that was late at start-up, or was restarted, would have had no load for the rest of the run, which hides its cost and its bugs. Banks now return, with a doubling interval.

## Memory

Only unfinalized transfers and blocks are kept. Latencies are counted in 1 ms buckets, so the report's size follows the longest latency, not the row count. A trace file is read whole, so that a bad last line is refused before the first transfer and rows may be unsorted. Reading 5 million rows and writing them again took 7.9 s and a peak of 870 MiB.

## Measured

Single runs against heron, on a shared 32-core machine. Every block was finalized.

| Run | Result | The generator's cost |
|---|---|---|
| 333/s for 8 s, 4 nodes, 1-second slots | 2,690 right; p99 1.07 s to inclusion and 2.10 s to finality | Signing at most 0.02 s late |
| 20,000/s for 51 s, 3 nodes over TLS with tokens, 3-second slots, load average 70 to 175 | 1,020,183 right; p99 3.77 s and 6.85 s | 129 s of CPU (126 µs a transfer, 2.5 cores), 274 MiB, signing at most 0.26 s late |

In a profile at 8,000/s, signing was 6.1 s of the banks' 7.8 s, and submitting 1.2 s. `crypto/ed25519` was replaced by curve25519-voi's signer, which gives the same bytes: hashing and signing one row went from 26-34 µs to 17-22 µs (`BenchmarkSign`, five runs each, loaded machine). Signing ahead of the run was not needed: even before this change the generator offered 45,836/s with 2.2 cores and signed at most 0.9 s late, and it would cost memory for the whole trace.

## The generator stalled at each checkpoint

On 40 nodes in three sites at 16,667/s, the second block after each epoch's checkpoint was small (4,000 to 53,000 transfers instead of 100,000), and p99 to inclusion was 31 s. We suspected the nodes' snapshots, and coot, which had proposed four of those five blocks. The history showed that all 40 banks had stopped submitting together, for up to 9 s. Each bank held its own mutex while it recorded a finalized block's results, 3.2 million in all, through two shared mutexes. The one dispatcher waited for each bank's mutex in turn. Results are now recorded outside the bank's mutex.

## Paying through the outbox

Everything above was a second bank client. The published latencies therefore left out what banks run, and no fault scenario tested it: `Outbox.Pay` collapsed at 333 calls a second while the generator offered 45,000. Its nonces, submission, failover and block following are now deleted. Each member has a real outbox file with real fsyncs, and finality is timed when the outbox has the proved result.

| Option | |
|---|---|
| One `Pay` goroutine for each row | 360,000 goroutines at 60,000/s. Not built |
| `Deliver` for each batch | It returns with the batch's last row, so earlier rows would be timed late. Not built |
| **`Enqueue` with `DeliverAll`, and a callback for each result** | Chosen. The row's number is recovered from its UETR, which spares a map |

The banks share one verifier, which is the shared block download of before. It also skips the signature of a record whose source block another bank has already proved. Each bank still waits for its own node's event and record.

Single runs on three nodes, one of each client, 6-second slots, on a shared 32-core machine with a load average of 50 to 75:

| Rate | Result | The generator's cost |
|---|---|---|
| 333/s for 48 s | p99 6.02 s to the proved result | 0.5 cores, 172 MiB |
| 60,000/s for 36 s | 2,160,235 right, p99 8.45 s, no failover | 76 µs a transfer (4.3 cores), 1.5 GiB; signing is 29%, the outboxes' loops 25%, JSON 6% |

At 333/s nearly every transfer has its own fsync and request, and the cost is system calls and wake-ups. Those runs had an interval that shrank to 5 ms for a lone row. It is a constant 50 ms again, as the old client had, so that the nodes' CPU time compares between versions.

`DisableResubmission` stays as a testing option of the outbox. With it, only the nodes' own durability completes a run.
