# The archive, and a bank's history

**The problem.** A node keeps 145 bytes a transfer, 1.6 TB a year at the standard load, and banks must keep five years. `retain-epochs` bounded the disk but lost the history: on a devnet with pruning nodes, a new gateway answered 410 to its first payment, and no receipt, audit or old statement worked. One account's statement also downloaded every block of its period, so a member with 1,667 accounts did that 1,667 times.

Figures are from [the benchmark](figures-0.4.0-development.md#the-archive) unless they say otherwise. The alternatives were judged by calculation, and not built.

## Where readers meet the archive

| Option | Verdict |
|---|---|
| The archive as one more node of the pool | A call stays on one node, and a statement needs a current proof and old blocks in the same call |
| A server that imitates the node API | A further service, and no plain object store |
| A fallback in each reader | Six readers, each with its own proofs |
| **A fallback in `sdk.Client`,** below the verifier | Chosen. No proof changed, and no node |

The price is that the SDK asked for blocks and headers by root, and static files cannot be searched by root without an index of 84 million entries a year. Every caller turned out to know a position: the block's own, or its child's. They now pass it. Once the archive has answered for a position, the client asks it first for earlier ones. Otherwise each of a receipt's up to 1,024 headers would cost a failed request to the node.

Two readers needed more. The outbox finds its blocks through the node's feed, which an archive lacks; it now reads every archived block until no nonce is missing. A bitmap of members for each block would not help, since under load nearly every block has every member. And `GetHistory` counts an unreadable archive as a node that does not answer. Otherwise `--allow-history-gap` would accept a gap during an outage of the web server, and pay a UETR twice.

## Naming the files

| Option | Verdict |
|---|---|
| One file for each epoch, found by arithmetic | No manifest. But an export that returns when it is current has to rewrite the last file, proofs do not fall on epoch boundaries, and a 404 could be an empty epoch |
| Sequence numbers, and bisection | No manifest, but a gap cannot be filled later, and a missing last file goes unnoticed |
| **Named by range, with a manifest** | Chosen. It has 25 bytes a file, 4 MB a year. A reader compares its first 24 bytes before it downloads it again |

The first design stopped at a gap, to keep an archive contiguous. But the nodes go on pruning while an operator looks for the missing blocks, so the export now continues, and fills the gap later. Likewise a damaged file stays in place until its replacement is complete: one flipped bit should cost one block.

A file has one record, at its end. One for each segment would double the requests and the pairings of an export, to save a receipt one link. zstd at level 3 shrank one file of 4.4 MB by 24%, because signatures, references and hashes are 88 of a transfer's 129 bytes. Files are not compressed, which a file system can do.

## Finding a transfer id

A sender's nonces ascend, so a table of each file's senders permits bisection. It costs 16 bytes for each sender in a file: 132 bytes a transfer in all with 10,000 uneven senders, and at most 145. A receipt from 435 files takes 0.07 to 0.09 s, where reading the blocks takes 6 s or more. An account that has sent once still visits every table, 164,000 a year. Merged tables for each day would cure that; they are not built, because a bank asks by UETR, and its outbox knows the block.

## Verifying what is stored

A block's root does not cover its proposer's signature. A faulty node could thus have left an archive that proves correctly and fails its audit years later, when no source remains. So the export verifies each signature. In a profile, BLS is 55% of its CPU time, and SHA-256 17%. It was left at that: a day of the standard load takes about 13 minutes of CPU time, by calculation.

## Statements and backups

`statement --member` takes 25 to 27 s of CPU time for 1,667 accounts, and one account takes 11 to 12 s. Statements from the gateway's store were rejected: it has no issuances or redemptions, and no index by account. The output is one file, since 250,000 durable files would cost an fsync each, and could not be replaced atomically.

The outbox file is append-only, so a backup can be extended: 0.02 to 0.04 s instead of 1.1 to 1.2 s for 402 MB. The salt does not show that the outbox continues the backup, because a restored or a sibling's copy shares it. The last 4 MiB are compared too. That is evidence and no proof; comparing everything would read as much as a whole backup. It is an option, because extending in place would change the hard links of a rotation scheme.

A gateway from its sibling's backup needed no code: a process never takes its writer id from the file. It pays after 0.1 s instead of 20 to 29 s. Without a backup, a gateway's two readers still fetch 1.7 times the archive.

## What failed

Both faults passed the tests with the mock network, and showed on a devnet.

- **A plain position's successor is the next slot,** not the slot's first segment. `--follow` ended its range with the successor of a boundary, asked for a proof before its own start, and logged a conflict after each file. It lost nothing, so the test passed; the test now reads the log too.
- **teal does not know the root of a pruned block,** and answers 404 where the mock says 410. With a damaged file, the export took that for a failure and skipped its other repairs, and `statement` blamed the node. The archive's tests now answer 404.

The first reader also cached a damaged page: a prefetch put it back after the purge. A query that meets damage is now repeated once.

An independent test found two more.

- **A gap was accepted too early.** With a real gap, `--allow-history-gap` also passed over a listed file that was unreadable, and over every archived block between two gaps. The outbox sent an archived UETR again, and only the ledger's window stopped it. Only the manifest's failure had counted; now each failed read does, and each archived range is read.
- **`--incremental` replaced a file that it could not extend,** with a warning and exit status 0. With exchanged arguments that was the live outbox, and after the loss of an outbox it is the only backup. It now fails.

## The audit's cost for each block

`Replay` copied, compared and summed every account for each block. The transition now records the accounts that it edits. The executing stage changes one list in place, and sends those changes to the hasher, to the sum of the balances, and to a second list that stays at the last verified block. That list is what `ApplyBlock` needs to name the specification's first error. An undo log would need only one list, but would have to unwind the stages that run ahead.

With a million accounts and 55 blocks, in three alternating runs on shared cores, the CPU time fell from 7.0 to 7.8 s to 4.2 to 4.7 s, and the peak memory from 1,014 to 1,173 MiB to 454 to 546 MiB. About 14 ms a block remain after the genesis. An audit without a block rose from 2.3 to 3.6 s, because the hasher's tree is now built before the first block. The validators and the windows of references are still copied, and the genesis is hashed three times.

## On a running network

Six nodes with 1 s slots and 8-slot epochs, of which one of each client kept two epochs.

- Sixty runs of the export against those three, at 2,000 transfers a second, were each sent SIGKILL after 0 to 2 s. The archive then verified, and its audit passed.
- `--follow` ran for 58 minutes and 5.3 million transfers, with one restart for the first fix. At the end of the load, the pruning nodes had 10 to 26 MB, and the others 761 to 776 MB.
- With one flipped byte, one truncated file and two deleted ones, `verify` named those four through nginx. The export replaced them from a copy behind Python's `http.server`, which ignores `Range`.
- With its writes failing, `PuddlewickArchiveNearPruning` fired in a real Prometheus when the nodes still had 17 exported slots. After the loss the export reported one gap, and filled it from another archive.
- A second chain went through versions 1, 2 and 3 and a change of the set. Receipts by id and by UETR worked through each client. Statements, feeds, audits and a renewed pin worked through teal and heron. By coot's turn the stopped export had left a real gap, which those four reported; coot's statement and feed had passed on the first chain.
