# coot: version 3

Timings are from a shared machine, and indicative.

## Positions

A review (model-labelled) found five places that assumed one block a slot, two state lists or 32 headers in an anchor. `Position` became a struct first, without a change of behaviour, so that the compiler listed every site. A table key is the slot and, for a segment, one more byte. The keys of released stores therefore stay valid and sort before their slot's segments. Keys by encoded position would have needed two ranges for every lookup around an upgrade.

## The reference windows

Each transfer searches its member's last 4,096 references, on any branch.

| Option | Verdict |
|---|---|
| One mutable index that follows the head | Rejected: builds, confirmations and side branches run on other states, and each reorg would have to undo it |
| An index inside the immutable state | Chosen: hash chains of 16-bit links with 4-bit fingerprints, in pages that are copied on write. An eviction changes no link, since a search ends at the first link that does not lead to an older entry |

Replay in µs a transfer, without signatures, on one core with 100,000 accounts and 40 full windows:

| Transfers a block | Version 2 | Version 3 |
|---|---|---|
| 125 | 5.2 | 6.5 |
| 2,000 | 3.65 | 4.18 |
| 100,000 | 0.69 | 1.17 |

The difference is mostly cache misses.

## Durable writes

An empty block with both vote rounds cost seven fsyncs: one for the block, and two commits of bbolt at three each. A commit is now one record in a write-ahead journal, and the database follows in the background. Over 512 blocks, fsyncs fell from 3,653 to 1,618 (`BenchmarkEmptyBlock`). Its time fell only from 6.2-7.2 to 5.4-6.5 ms, because this disk is fast and nine tenths of the rest is BLS.

- Records in the block log would have saved a file, but their space would never be freed.
- A property test found that a flush of only empty commits lost the commit count.
- The watermark was first written at each commit, but fsynced only with the database. That broke NODE-STORE-3, and for more than the last record, as was first thought: after a power loss the watermark could be an epoch old, and damage to *any* later record then passed for a torn write and silently dropped all commits after it, reported finality included. Commits that a restart recovered were not covered either. The watermark is now fsynced after each commit and at start-up (`TestCommitIsProvenAfterAPowerLoss` failed on both counts). A block costs five fsyncs again instead of three, at 0.4 to 0.5 ms each on this disk; `fdatasync` was no faster. Two mirrored journals with concurrent fsyncs would save that latency, about 1 ms a segment, and were not built.

## The log stream and secrets (bugs 907 to 909)

Log lines go through a queue of 1 MiB, past which they are dropped and counted. SIGHUP and SIGPIPE are ignored; `TestProcessOutlivesItsLogStream` fails without either. A secret file may have the ACL of systemd's `LoadCredential=` (`TestSecretFileMayBeGrantedToOneUser`).
