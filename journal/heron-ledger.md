# heron's reference windows

Version 3 looks up every transfer's reference in its member's last 4,096. The lookup must follow reorgs, and must not slow the import.

| Option | Result |
|---|---|
| One hash map for each member, with an undo log | Rejected. heron keeps up to 11 states on different branches and reads them without locks. Each would need a rewind |
| A map that is rebuilt for each block | Rejected. 4,096 insertions for each member, however small the block |
| A hash table inside each version of the window, in copy-on-write pages | Built |

The ring has leaves of 64 entries and caches a root for every 8. The table has 8,192 cells of 4 bytes in 64 pages, with linear probing. A cell holds the ring index and the hash's upper bits, so a miss rarely reads an entry, and a deletion shifts cells back without hashing or tombstones. The seed is random for each process, since a member chooses its references. A block copies the leaves and pages that it writes, and hashes each level of the tree in one batch. A window that shares nothing takes 148 KiB.

`TestVersionsOfABlockTreeMatchPlainRings` compares a random tree of versions with plain rings.

## Cost

`BenchmarkImport`, microseconds for each transfer, three runs. The machine was shared, so the timings are only indicative.

| Transfers in the block | Version 2 | Version 3 |
|---|---|---|
| 128 | 46.7, 40.6, 43.4 | 44.3, 59.5, 42.5 |
| 2,000 | 15.9, 14.1, 15.8 | 17.1, 15.4, 21.1 |
| 20,000 | 10.6, 9.7, 13.7 | 10.6, 11.2, 11.9 |

The noise is larger than the difference. In CPU profiles the ledger's code was 1% to 1.5% of the import at all three sizes.
