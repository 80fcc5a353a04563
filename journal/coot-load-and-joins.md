# coot: joins, restarts and high loads with segments

All figures are from a shared Intel machine on which a hash took up to 2.5 times as long as on an idle one. Compare CPU times and shares of a profile.

## A join replayed 425 segments with every check

Each cost a multi-pairing for its header and certificate, and a batch of Ed25519 signatures. But the anchor's headers prove all of them final, and SYNC-JUMP-2 lets a node skip the signatures in their bodies. Only the headers' remain. A slot's segments have one proposer, so 16 of them now share one Miller loop and one multiplication by the cofactor.

A new node on two threads, from its start to the head of a stopped chain, three runs alternately:

| | Wall, s | CPU, s |
|---|---|---|
| Before | 4.5, 4.8, 5.3 | 3.95, 4.00, 4.00 |
| After | 2.4, 2.2, 2.3 | 1.83, 1.78, 1.91 |

The two changes were not timed apart. Of what is left, SHA-256 is 30%, the headers 19%, the transition 17% and the collector 10%. Checking only the last state root would save most of the hashing. It was not done, because a wrong root in between must make the node diverge.

With 18 kills of nodes in 18 slots, on 12 nodes with 40 ms links, the p99 was 0.78 s. The slowest transfers, at 1.7 s, waited for the one view change. A restarted node therefore still reports itself ready before its links are open.

## A join hashed the state after each segment

Three nodes with the standard load and 6 s slots; a fourth joins with an empty disk. The figure is its CPU time from process start to ready, on an overloaded machine. In a profile 24 slots into an epoch, SHA-256 was 23%, BLS 23% and the Go runtime 21%. Executing anchored segments took 23%, nearly all of it to copy and hash the same upper tree levels and busy accounts again for each 125 transfers. Verifying the chunks took 5% and the genesis 4%.

`ImportFinalRun` now executes up to 64 anchored blocks on one draft, checks the last state root, and adds them in one edit. A run that fails, changes the sets or has an operation is imported block by block, which also finds the block at fault. The same change raised a batch of header signatures from 8 to 32; the two were not measured apart.

| Five alternating runs, 18 to 23 slots into an epoch | CPU, s |
|---|---|
| Before | 1.36, 1.48, 1.44, 1.42, 1.62 |
| After | 1.12, 1.06, 1.09, 1.16, 1.22 |

That is 23% less. One slot into an epoch, a join takes about 0.5 s. Wall times there say nothing, and 50 joins on 120 nodes were not repeated.

What remains is SHA-256 (28%, of which the chunks are 8%, loading them 4% and the genesis 4%) and the headers' signatures (26%). Not tried: taking unchanged chunks from the genesis state would save about 2%. Checking the subgroup only for the sum of the signatures is unsound, since G2's cofactor has the factor 13.

## A restart with 10 million accounts

One goroutine read and appended all accounts, and the tree was then hashed level by level, from memory. Now each core builds and hashes whole chunks within its cache, and the subtrees are joined. The genesis is built in the same way.

| Start to ready on four threads, with one delta; alternately | Wall, s | CPU, s |
|---|---|---|
| Before | 4.9, 5.2, 4.5 | 8.1, 8.0, 7.9 |
| After | 3.8, 3.6 | 9.6, 9.0 |

It spends more CPU time, for a reason that was not examined. A third run of the new build was far enough behind for a checkpoint sync, and took 15.7 s. A lineage of 64 deltas was not timed.

One node with 10 million accounts ran four epochs at 333 transfers/s with a p99 of 0.58 s, and its resident memory stayed at 1.86 GB from the second epoch on. No run with 100,000 accounts was made beside it.

**Three bytes written for each byte of blocks is missed at that load.** A node without a signer or a bank wrote 21.5 MB for 6.8 MB of blocks in 27 slots with one delta of 3.1 MB, by the kernel's count of dirtied pages. A whole snapshot every 64 epochs adds 1.2 (computed). A segment has 16 KB, and each fsync dirties at least a page. The node that acknowledged all transfers wrote 43 times its blocks, because nearly each had its own two fsyncs.

## 10,000 transfers a second

12 nodes on 8 cores, 40 ms links, a block limit of 131,072, a quarter of the transfers from one account and a quarter to one. One run of 11 slots each.

| | Collector's share of the CPU time | Signed to imported, p50, ms | Segments a slot | p50, p99, s | Peak anonymous MiB |
|---|---|---|---|---|---|
| Before | 11.5% (22% in an earlier run) | 602 | 5.8 | 1.49, 2.71 | 63 |
| With the first three changes below | 3.5% | 522 | 6.6 | 1.36, 2.94 | 93 |
| With the fourth, pushes of up to 12,288 transfers, and the signer's newer pacing | | 215 | 10.9 | **0.85, 1.60** | 79 |

1. **The heap limit** allowed 4 to 11 MiB of growth, while a bank's node allocated 25 to 35 MB a second. It now allows 1.5 s of allocation. Collections on the four banks' nodes fell from 115 to 260 to 52 to 73. The allowance changes only while the node streams steadily, so that a stall or its backlog cannot raise the peak.
2. **Parts are verified while the rest of the block arrives.** The import's own share of the CPU time fell from 16% to 11%.
3. **An import waits for a running batch, and forwarded transfers wait for a running import.**
4. **A stream starts with a window of eight parts,** not two. yamux grows a window only by a round trip that it measured once in ten minutes, and reserves 256 KiB whatever it grants, so the node now corrects the reservation.

Wrong guesses:

- That much was verified twice. The new counter `coot_transfer_signature_checks_total` showed 1.03 to 1.09 checks for each imported transfer before the third change, and 1.01 to 1.09 after it.
- That the hot accounts would matter. All of the slowest transfers were due just after a slot's last segment.
- That the window would cost only each pair of nodes' first large block. I rejected that change on this reasoning, until it was measured in another client.
- That the hash library also suffers from dirty vector registers: 93 to 98 ns a hash, against 91 to 93.

## 40,000 and 50,000 transfers a second on one core

Four nodes, on cores that other work could also use:

| Offered | Build | Sustained | p99, s | CPU ms for 2,000 transfers | Busiest core |
|---|---|---|---|---|---|
| 50,000 | Before | no, twice | 42, 66 | 32.3, 31.0 | 63%, 49% |
| 40,000 | The first three changes above | yes | 2.8 | 38.3 | 80% |
| 46,000 | The same, and the rule for a large head | no | 11.4 | 32.2 | 72% |
| 46,000 | Also the next two changes | no | 18.5 | 28.5 | 63% |
| 40,000 | All changes; three runs | yes, in each | 10.7, 2.5, 3.2 | 30.0, 37.9, 36.9 | 61%, 78%, 78% |

In one run at 50,000 a node spent 46% of 12 s waiting for its core, so the runs that were not sustained say little about the node. Only the runs with 2.5 to 3.2 s streamed. Above 11,000/s each slot's single block is large, so a network that has left streaming does not return, and the generator, which was up to 6.8 s late in the run with 10.7 s, can cause that with one burst. **50,000/s was not shown, and neither of the next two changes has a measured gain.** Streaming costs about a fifth more for a transfer than one block a slot. In its profile Ed25519 is 45%, SHA-256 15% and the transition 7%.

- **Submissions were verified in short batches,** at about 15 µs a signature against 7 for forwarded ones (computed from the profile). They now wait ten times as long as their last batch took, so a lightly loaded node does not wait.
- **Submissions yield to a large import.** At first they did so in every mode. In the second run at 46,000 twice as many transfers were unacknowledged, so they now yield only on a streaming node, whose imports are short.
- Each forwarding step in a backlog scanned again what it had sent, and now continues where it stopped. This was not timed.

## Empty blocks in an overload

A build that waited a third of a slot for the pool gave up and had no transfers. It was therefore the first to answer, and on a starved network nearly every block was such a one. The timeout now covers only the wait for unverified candidates, and the block then has 256 transfers. Skipping that wait whenever a block's worth is verified was tried first, and broke the members' fair shares in a test.

## Memory in a stall is still above its target

Ten nodes at 2,000 transfers/s with 1 s slots, a block limit of 50,000 and a partition of 125 slots, one run on an overloaded machine. The memory ratio was **1.41 in the stall and 1.70 with the heal,** against 1.25. The live heap rose from 23 MiB to 43 and 50.

Heap profiles show no growth with the stall's length. In the stall the accounts' tree took 12 to 14 MB instead of 3: the finalized state and the recent ones share little once blocks are large. At the heal, a node of the orphaned side read one block's worth of queues, 13 MB, and copied 7 MB to forward them. Neither was changed.

A later run on eight cores had ten nodes, four joiners, two restarts and a partition of 150 slots. Finality resumed in 12.4 slots, joins took at most 4.8 s, no joiner returned to syncing, and the peak was 90 MiB. The ratio in the stall was **1.54**. A second run, with `ImportFinalRun`, had 15.5 slots, 6.8 s, no return, 96 MiB and **1.57**; nearly all of the time to resume was the minority's import of the other branch. In the first, Go's total stayed at 54 to 57 MiB, against 51 before, for the stall's first 60 slots. The peaks of 75 to 84 MiB came later, each with a few blocks of up to 50,000 transfers, probably because banks moved to the other side of the partition and sent their backlog again. The builder then has such a block three times: as candidates (9.7 MB), as its selection or previews (8.3 MB), and as the encoding with its hashes (8.4 MB). A receiver has it twice, as previews and as the block. Sharing the previews' memory with the block would lower only the receivers' peak, and the builder's decides the ratio. One copy needs the previews to be written into the future block's encoding, whose prefix is not known by then. That was not built.
