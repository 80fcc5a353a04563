# The outbox's file

## Problem

The outbox's safety argument assumes that it has a record for every transfer below a tip. The bbolt file did not ensure that. A copy that was read slowly while the outbox ran mixed old and new pages: a restored one paid 4,533 of 5,720 payments again, with exit status 0. Values had checksums but keys did not, so 9 of 500 flipped bits made a paid UETR new.

The wrong guess was that checksums on what is read are enough. The dangerous answer is "not found", for which nothing is read.

The file also cost 4.8 kB of writes for each row of a large import, and was reopened for each transaction.

## Options

| Option | |
|---|---|
| bbolt, with a count and a digest for each key range | Detects a miss, at the cost of scanning a range. Random keys still dirty a page each, and a torn copy is an error instead of a usable backup. Not built |
| Pebble | Checksummed, but a directory, and one process at a time. Commands and a gateway share an outbox. Not built |
| SQLite | No page checksums without an extension, and the same torn copies. Not built |
| A log, with the whole index in memory | Opening costs the file's age. Not built |
| A log with sorted runs that are merged | One merge rewrites the whole index while payments wait. Not built |
| **A log with a buffered copy-on-write trie** | Chosen |

## Design

- Frames are only appended, so a copy that is read from start to end is a prefix, and every prefix is an earlier outbox, which was always safe. A tip moves by replaying a record, so the two cannot disagree.
- A lookup walks checksummed nodes from the root that the snapshot of the tips names. A checksum covers the frame's offset and the file's salt. A miss is thus a statement of intact nodes.
- A node buffers 250 entries and overflows into four children. With 16 children each overflow would rewrite about five times as much for each level (computed).
- The header has the length that was fsynced. An invalid frame before it is damage, and after it an interrupted write. Without that length, a flipped bit in the last frame would silently drop accepted payments.
- Results are written without an fsync: the chain has them.
- Only calls of bbolt, in the migration, run under `recover`. Before, any panic of the program became "restore a backup or delete it".

The migration keeps a tip only if the old file has as many records as the tip's nonce. Any other account is read from the chain again. That includes an account from which other software has used one UETR twice, which then needs a node with its history.

## Measured

On a shared machine with a load average above 100. `BenchmarkStore`, on five million records:

| | |
|---|---|
| File | 244 bytes a record, and 64 more for its time in the queue (bbolt: about 700) |
| Open | 1.3 ms |
| A miss | 18 µs |
| Storing a block of 2,000 | 4.4 ms, with the index |

The tests flip a bit in every seventh byte of a file, restore 40 copies that were torn at random, and flip 100 random bits of a file that the old program wrote. None makes a paid UETR new.
