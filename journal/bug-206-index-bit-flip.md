# Bug 206: one flipped bit gave wrong answers or reset a store

Found by an independent test of the stores (model-labelled).

**How it showed.** One flipped bit makes teal's feed skip transfers, serves another slot's proof, or resets its store. It takes coot's finality back without a message.

By NODE-STORE-3, a lost index entry is now damage, and never pruned history or a new store.

## heron

Pebble checksums heron's keys, so the index faults do not apply. The same mistake was in its manifest and closed logs (bug 202). `bit_flip_resets_store.py --case heron-manifest` and its control pass.

## coot

coot created a missing bucket or table, and accepted bbolt's fallback to the previous commit. Each commit now raises a counter in the table, which `chain/watermark` repeats before anything is published. A lower counter, a missing bucket or an empty table beside stored blocks, and a missing block segment that the table refers to, are fatal errors that name the cure. `TestLostChainDataIsRefused` and `TestMissingBlockSegmentIsRefused` failed before. Both coot cases of `bit_flip_resets_store.py` and their control pass. Cost: one more fsync for each commit. The table as a whole still has no checksum; each row has one.

## teal

SQLite's indices have no checksums, and teal took a miss for an absence. A start now checks the small tables, and a missing genesis beside blocks or states is damage. A range of blocks is checked by its headers' links. A missing block and each record are confirmed in a second index. A transfer that the sender index lacks is damage if it is unfinalized or the history is complete. An integrity check of the whole database at each start was rejected, because its time grows with the chain. Test: `TestFlippedBitInAnIndexGivesNoWrongAnswer`, seen failing with the fix taken out. The scripts and their controls pass. Cost: two more indices, built once in the migration. `TestDamagedSenderIndexRowIsReported` changes one bit of a row of the sender index; each of its two cases was seen failing with its check taken out.

On a store without all history, a miss of a finalized transfer is now checked against the blocks: the sender's first transfer from `earliest_slot` on shows which nonces the store has. The result is cached for each sender, and after a backfill only the added blocks are read. A miss was also not checked if the head changed during the search. A third case of that test and `TestDamagedSenderIndexRowIsReportedIfTheHeadChangesDuringTheSearch` failed without these two checks. `TestIndexMissIsDamageExactlyIfItsBlockIsStored` covers both verdicts through pruning and backfill. Cost: the first query for a pruned transfer of an idle sender searches every stored block. That took 60 to 75 µs for each of 100 cached blocks of 2,000 transfers, so about 7 s for 100,000, and more from disk; a query with many senders reads whole blocks. Other queries that need such a search wait for it. Taking every miss for damage was tried first, and refuses a healthy pruned store, which `TestPrunedTransferIsUnavailableAndNotDamage` shows.

An independent test of teal's check of misses (model-labelled) measured its cost: one query for 8 pruned transfers of idle senders read the retained history twice, 41 MB for 82 blocks, against 1 kB before. The search cannot be cancelled.
