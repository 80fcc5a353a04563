# The outbox on the version 3 ledger

## Problem

One account's transfers form a chain, but a member's accounts did not. So the outbox tried to prove, before each submission, that no other account had paid the UETR. That raced (bugs 105, 557, 570, 641), and a stall has no such proof (689, 870, 901). [The ledger](../spec/paying-once.md) now refuses the second payment. These are the decisions that the specification leaves to a signer.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the checked height lives | In the file, so that a process signs without any read; in memory | In memory. A process needs a node to submit anyway, and one read of any node's finalized chain works in a stall. It also keeps "new" right for an import, and an idle file from signing a height that is certain to be `unchecked` |
| When a payment gets its *stamp* (writer and height) | At admission; at the first signature | At the first signature, in a frame of 16 bytes a payment, without an fsync. A lost stamp only gives another writer. A probe of a long queue derives only payments that have one, or a whole file would get one height at once |
| A payment whose UETR another account has decided | Cancel it if it was ever signed with writer 0; decide by the other transfer | By the other transfer. A restored backup cannot know how its payment was signed later. If the deciding transfer has a writer, the ledger ignores ours whatever its writer is, and a removal frame ends it. Otherwise it is cancelled as before |
| Its transfer, which a node may hold | Derive the account's later transfers again; keep it | It stays in the sequence as a foreign transfer, which is never signed again, so its successors keep their ids |
| Where an `unchecked` payment goes | The end of the queue; its original order among the unsigned ones | Its original order, which reorders a file less and needs nothing stored. It waits for the end of the current read, or it would get the same height again |
| Claims | Entries that are moved with their payment; derived by their payment | Derived directly before it, with its stamp. The two results can be in different blocks, and a claim that moved at its own result would get an older stamp than its payment. If another writer's claim is pending, the payment takes that stamp |
| `duplicate` without a known decision | Sign again; a conflict | A conflict, which is stored. The decision is then in an accepted gap, and a retry would pay once it had left the window |
| A pending transfer with writer 0 after the upgrade | Sign it again; replace it | A node that holds it keeps it. If it must be sent again, it gets a writer, since there is no send check any more |
| The limit beside another writer | First come, first served; turns | Turns of 256 transfers for each account. Without them a file took all 2,048, and another account's payment missed that round |

A transfer of 0 now counts as a decision for other accounts. It did not before, which was harmless only because nothing depended on it.

## Structure

`Outbox` had 68 fields and 172 methods, and now has 6 and 35. The file format is `internal/storage`, and the conversion of format 1 and the repairs after 0.2.0 are `internal/legacy`. The loop, the keyring and the two readers are types that reach the queue only through callbacks, if at all. What was left in `submitter`, 111 methods in 21 files, is now 14 types of at most 16 methods each. `components.go` lists them in an order in which each uses only earlier ones. The call graph had one cycle, between the gate and the scheduler, which became a callback. Embedding each layer in the next would have changed fewer lines, but would have hidden which one uses which.

The review expected the package to shrink. It grew by about 1,100 lines: versions 1 and 2 keep the send check and cancellations, gaps, claims and tags stay, and only 120 lines could be deleted. Conversions stay automatic, because a separate command would cost every user a step and gain none anything.

Format 4 adds two kinds of frame. Positions have the encoding of the earlier slots, so nothing is rewritten. `TestFormat3OpensWholeAndPaysInVersion3` opens a file that 0.3.0 wrote.

## Tests

`TestRandomSchedulesDecideAUETROnce` gives each UETR to three accounts in three outboxes, with crashes, restores, reorgs, an upgrade and a turnover of the window; 200 seeds passed. Its first form failed 3 of 100 on an `unverified` result, which it had not allowed for the account whose key it rotates. It now checks directly that each payment follows its claim. Each of 13 mutations of the stamps, removals, limits, claims and read marks fails a test in `ledger_test.go`. Two survived at first, and got tests: a payment that ignores another writer's claim, and a list of blocks that continues at the next slot.

## Cost

Three nodes and the bank's program on four shared cores, with 6 s slots. These are single runs on a busy machine, and only indicative.

| | 0.3.0 | Now, version 2 | Now, version 3 |
|---|---|---|---|
| Import of 300,000 rows | 43.8 s, 207 MiB | 43.4 s, 225 MiB | 43.5 s, 214 MiB |
| 3,333 `Pay` calls a second for 30 s, p99 | 6.11 s | 6.13 s | 6.18, 6.19 s |
| The same, from the node's finality, p99 | 69 ms | 95 ms | 165, 88 ms |

A stamp moves both an entry and a pending transfer from 96 bytes into the allocator's next class, 112.

Started directly after another process's import for the same member, the same calls had a p99 of **25.6 s**. That is the limit beside another writer: 2,048 transfers a round for 4 slots. With one block a slot it binds above 340 payments a second, so also for a gateway that restarts or takes over at such a rate. More rounds in a slot raise that rate in proportion. [The limit was later narrowed](bank-latency.md#after-another-writer).
