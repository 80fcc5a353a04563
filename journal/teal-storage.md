# teal: the sender index and the held transfers

## The sender index

A status query must find the block that used a sender's nonce, finalized or not. One B-tree on (sender, nonce) dirties a page for each sender of each block, and more as the history grows.

| Option | Outcome |
|---|---|
| One table, updated for each block | Not built: about 860 random pages a block |
| Sorted runs with tiered merging | Not built: merging, backfill and retention each need their own code |
| Rows buffered for 32,768, inserted in order into the newest bucket of 262,144 | Chosen: 1.3% of a node's CPU at 16,667 transfers/s |

The index covers every stored block on any branch and is only a hint: the reader checks the slot against the head's chain and reads the block. So a reorg, a backfill and a restart need no index maintenance. The price is one query for each bucket when the transfer is old.

Reading the whole block for one transfer was a wrong guess: it took 5.8 ms for blocks of 20,000 to 50,000 transfers, and banks poll that endpoint. Each block is now followed by a sorted table of 8 bytes a transfer (6% more disk), which a few ids search with about 30 small reads each. Many ids still scan the block.

## Held transfers

SQLite rows keyed by (sender, nonce) would have made every rule of `transfers.md` a query. I estimated 20 µs and 8 kB of writes for each transfer, and SQLite silently drops what follows a damaged frame of its log, which NODE-STORE-3 forbids. The transfers are in a log of their own instead:

- Each fsync covers one frame and is followed by a random marker. An unreadable frame with a marker after it was acknowledged and is fatal; one without is a torn write. A test flips each byte.
- Stale and superseded are derived from the log and the two states at query time. A Bloom filter for each file answers for unknown ids.
- After a reorg the queues are rebuilt by scanning the log.

What failed:

- The first rebuild held all pending records at once, about 800 bytes each. See [teal-memory.md](teal-memory.md).
- Compaction stopped at the first file that was mostly needed, on the guess that later files are newer and so needed too. A few thousand stale transfers would have stopped it for good. It now skips such a file and remembers eight of its positions to know when to read it again.
- Scans read the whole log under the node's mutex. They now skip the files that an ancestor of the head has passed, and status queries read without the mutex.
- A test of the window found that after a rebuild one sender's backlog kept the same member's other senders out of the block. The first transfer of every queue is now always in memory.
