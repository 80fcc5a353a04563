# The outbox

## Problem

A bank must never pay one UETR twice, even if its outbox crashes, is restored from an old backup or runs in two copies. The chain has no index of UETRs, and a node's `transfer_not_found` proves nothing. The file's own records cannot be the guard, because in two of the three cases they are incomplete.

## Options

| Option | Why not, or why |
|---|---|
| Store UETR, nonce and signed bytes; resend the bytes | Right after a crash. After a restore it takes a fresh nonce for a UETR that is already paid. Not built. |
| The same, and read the feed at start-up | The feed has only finalized transfers. One that is pending or included, for up to an epoch, is missed. Not built. |
| Take the nonce and `previous_hash` from the head account, as the load generator does | It signs on top of transfers whose UETRs it has not seen. Not built. |
| **Derive every transfer from a finalized tip and a queue** | Chosen. |

For each sender the file has a *tip* (nonce and hash of the last finalized transfer that it has read) and a queue of payments. The tip moves only over a feed item whose nonce and `previous_hash` continue it, and the same transaction records that UETR and removes it from the queue. Transfer i is the i-th queued payment, chained on the tip. So every signature is valid only after a history in which the outbox has seen every UETR, and that history lacks this one.

Consequences that were not planned:

- There is no "signed" state, and no signature is stored. A lost race needs no code: the tip moves over the other copy's transfer and the chain is derived again. Key rotation is signing again.
- With no expiry by default, the derivation is deterministic. A deleted outbox that imports the same file signs the very same transfers, so it continues at once instead of waiting for finality. An expiry relative to the clock would lose that.
- Skipping feed history is always safe, because the tip cannot move over a gap. So a pruned node serves accounts that sent nothing in the pruned range, and only the others stop.
- A node that alters or omits a feed item cannot cause a second payment: the hash is computed locally.
- The fsync protects only against losing an accepted payment. Safety does not depend on it.

Rejected shortcut: a UETR that the command has just generated needs no history, so the first `transfer send` could skip the feed. But the flag would have to die with the transaction, or a backup of it pays twice. One rule is worth one scan.

A UETR is end-to-end, so a bank may receive a payment and pass it on under the same UETR. Records are therefore keyed by UETR and sender, and another sender is a conflict only if it is the same member's.

## The first store

[outbox-store.md](outbox-store.md) says why it was replaced, and [outbox-delivery.md](outbox-delivery.md) what replaced the polling in each call.

bbolt holds an exclusive lock while it is open, so one `transfer send --wait finalized` would block every other command for minutes. SQLite would allow sharing, at the price of a C build in every bank's program. The file is instead opened for each transaction.

- bbolt splits pages only at the commit, so random inserts in one transaction are quadratic. Changes are buffered and written in key order. This is from its documentation and source, and the unsorted version was not timed.
- bbolt has no checksums on values, so each has a CRC. Without it a flipped bit in a queued amount would be signed.
- Wrong guess: that `recover` covers a damaged file. A truncated one gave SIGBUS through the memory map, which needs `debug.SetPanicOnFault`.

## Tests

They run in `testing/synctest` against a mock network with real blocks and signatures, so a wait of 200 slots takes no time. The random test interleaves three copies with crashes, restores of any backup, lost disks, reorgs and key rotations. It runs 24 seeds by default; 1,000 passed (`-run Random -seeds 1000`).

| Mutation | Caught by |
|---|---|
| The tip moves over a gap | The random test and two others |
| One finalized payment in five stays in the queue | The random test and three others |
| Transfers that this file did not send are not recorded | The random test and three others |
| A reorg does not reset the earlier `included` statuses | Nothing at first: payments still settled, with a stale block in the interim results. A test was added |

## On real nodes

Four heron nodes, 1-second slots, every block finalized, on a shared 32-core machine with a load average of 15 to 50. Single runs of `transfer import`, in seconds:

| File | Dry run | Until acknowledged | Rerun that reads the results |
|---|---|---|---|
| 3 rows | 0.05 | 0.04 | |
| 100,000 rows, 1 sender | 0.5 | 4.8 | 6.0 |
| 100,000 rows, 2,500 senders of one member | 2.4 | 11.1 | 11.1 |
| 100,000 rows, 100,000 senders of 40 members | 34.5 | 39.4 | 25.5 |
| The same, with new senders read from state chunks | 1.5 | 13.6 | 18.1 |

Wrong guess: that one account query for each new sender would take about 3 s for 100,000. It took 34 s. The 25 state chunks have the same data. The second row of the table is not affected, and the third was not timed again. What remains is key derivation and signing (60% of the CPU time of the first run), and, in the rerun, committing feed pages. The file took about 700 bytes a payment after 300,000 payments.

A file of 30,000 rows was imported three times with SIGKILL after 0.4, 1.2 and 2 s. Then the member's node was killed, and the outbox and a backup from before ran at once, the backup with the rows shuffled. Both reported identical results, and the feed has each UETR once.

That run found a flaw elsewhere. Straight after the node's restart, the feed had none of the 30,000: a syncing node answers for its own old finalized chain, with `is_complete: true`. The answer is true but useless, so a pool now tries nodes that are not ready last.
