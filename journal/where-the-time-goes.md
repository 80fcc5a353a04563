# Where the time goes

**The questions,** for one deployment of 600 nodes in three sites, which one machine cannot run at the full segment rate:

1. In each phase of a transfer, when have half, 90% and all of the nodes finished, and do the hosts compute, send, write or wait meanwhile?
2. Why did a segment of 4,073 transfers get no certificate when a site was lost in a burst?
3. What does a lost site cost the banks whose first node is in it?
4. Why do the slowest steady transfers come through two banks?

**The method.** The network is that of [segments-in-three-sites.md](segments-in-three-sites.md). The programs were built with an overlay of `crypto/tls` (`go build -overlay`) that writes the time, peer, kind, length and position of every direct frame to shared memory. So all three clients and the signer are traced alike, and none was changed. Each host's clock was corrected by its offset from the recorder's, and its counters were read four times a second. The trace's own cost was not isolated.

## The steady load at `1090b85f`

34 slots from the genesis, 67,643 transfers, 15.8 segments a slot; every promise held and every result was right. **These hosts were contended:** other machines stole 12% of their CPU time, and 31 to 48% on three. The run before, on quiet hosts, had a p99 of 0.95 s.

| From the intended submit time to the proved result, ms | Measured | Limit | Ratio |
|---|---|---|---|
| The typical transfer | 692 | 340 | 2.0 |
| The slowest 1% | 1,412 (maximum 3,504) | 540 | 2.6 |

The limit counts four one-way delays of 40 ms, since a quorum needs two sites: to the proposer (none for the 35% in the banks' site), the segment, the votes and the finalize votes. It adds 5 ms of cryptography and the wait for a segment, which is half of the 375 ms interval or all of it. That cryptography is 5% of a host's cores.

| A transfer's phase, ms | Typical | 90% | 99% | Median of the slowest 1% |
|---|---|---|---|---|
| The bank signs and stores it, and waits for its previous request | 1 | 41 | 254 | 208 |
| Its node acknowledges it (beside forwarding) | 13 | 81 | 343 | 317 |
| From the request until the builder has it | 65 | 96 | 196 | 212 |
| It waits for the segment, and the build (4, 16 and 69) | 186 | 337 | 424 | 274 |
| A second client confirms, and the signer signs | 10 | 23 | 61 | 11 |
| From the signature until the median node has finalized it | 405 | 467 | 517 | 402 |
| The same until the bank has the proof | 402 | 521 | 867 | 959 |
| Of that, after the bank's own node had finalized it | 0 | 19 | 101 | 3 |

| A segment's phase, ms from its signature: the median segment (the slowest 1%) | 50% of the nodes | 90% | The last |
|---|---|---|---|
| Spread: the pushed copy has arrived | 67 (125) | 109 (167) | 209 (1,008) |
| Imported, fsynced and offered | 111 (162) | 174 (255) | 859 (3,771) |
| The signer has voted | 119 (169) | 161 (220) | 296 (896) |
| The member's sum is sent | 211 (271) | 249 (322) | 401 (1,460) |
| The certificate is fsynced and reported | 261 (325) | 299 (387) | 835 (3,415) |
| The finalize vote | 268 (333) | 298 (376) | 418 (941) |
| Its sum is sent | 353 (433) | 379 (455) | 462 (796) |
| Finalized | 405 (517) | 453 (600) | 1,015 (4,257) |

| The hosts' four cores | Share |
|---|---|
| Computing: nodes and signers in user mode | 25% |
| Their system calls, for sockets and files | 8% |
| Sending, outside them: the hosts' tunnels and their supervisor. A host sends 28 Mbit/s | 18% |
| Stolen | 12% |
| Idle with a write outstanding. The disk is busy 40% of the time, with 570 writes a second | 3% |
| Idle: waiting for another site, or for the next segment | 33% |

A host's 15 nodes get each segment together, so idle cores do not mean short queues. Some thread waited for a core 47% of the time and for the disk 19%, and threads were runnable 4.3 times as long as they ran. That is most of the 44 ms from a copy's arrival to the offer.

**The typical transfer mostly waits for the network.** From the signature, the limit has three crossings between sites, and we make up to eight. A member's nodes are in all sites, so the push crosses twice, and each round three times: own votes, the sum and the certificate. The two waits for own votes take 92 and 85 ms.

**The last were last because of slower machines.** Four of the 40 hosts had 53 to 67% of the last tenth of the nodes, in every phase that computes. Three were those with the most stolen time. The fourth needed 1.5 times the others' CPU time in its signers, whose work is the same everywhere. None received more traffic. The quorum does not wait for them, but a bank does: **82% of the slowest 1% came through five banks whose node was on one of them.** Those transfers' segments were as fast as any (402 against 405 ms). The bank paid for its node's lag three times: behind its previous request, in forwarding, and in finalizing. It stays with a node that is slow but answers. The two banks of the earlier run have the same pattern, with acknowledgements of 255 and 339 ms.

## A site lost in a burst

The site was lost for 45 s each time.

| The minute from the loss | p99, s | Maximum, s |
|---|---|---|
| In a 10x burst, three times | 4.50, 5.80, 3.61 | 5.94, 8.16, 4.68 |
| The same, with 8 banks' first nodes in the lost site | 3.83 | 6.47 |
| The steady load, with those 8 banks | 2.53 | 4.25 |

The second loss came 2 s into the scenario's window, which has a p99 of 6.69 s. Every promise held and every result was right. Those 8 banks were not among the slowest in the steady loss, whose worst transfers waited for a backup.

**The segment without a certificate is the push's.** Above 2,048 transfers a member gets one copy. After the loss 8 to 13 of those links were dead, and the builder used the same ones 16 s later. So the push reached 280 to 335 of the 420 survivors, and a quorum needs 400. The fallback to gossip waits for 1.5 times the initial segment's round, which was over a second. The missed members' nodes imported 1.2 to 1.4 s after the signature, and the others voted after 0.4 to 0.6 s (medians). Twice that was a slot's last segment, which ended with 381 and 363 votes. The next initial segment then waited 500 ms for that certificate.

**A burst is slow without a loss, too,** with cores 30% idle. A copy of 500 KB takes 250 to 400 ms from its first byte to its last between sites, and 51 ms on some links that have just carried one, which fits TCP's window growth. That happens twice in series, to the member and then to its other sites. The builder also takes 130 to 300 ms to write its 53 copies. One backup's first large segment missed the vote deadline with 397 votes, because the signer timed it by its predecessor of 1,024 transfers.

**Wrong guesses.** We also suspected sums sent to dead collectors, and votes queued behind copies. Neither was needed to explain these segments: each lacked signed votes.

## Which TCP window

**The question,** for two hosts 80 ms apart, since this machine's kernel cannot delay packets: which window costs those round trips, and does a socket option or only a sysctl remove it?

Each connection carried 500 bytes every 190 ms, and six copies of 500 KB, 1 to 8 s apart. Linux 7.3, 0.1% loss, medians of five connections.

| One way, ms; the limit is 44 | MTU 60,000: first copy | Later ones | MSS 1,448: first copy | Later ones |
|---|---|---|---|---|
| BBR, these hosts' default | 310 to 401 | 69 to 86 | 470 to 565 | 70 to 180 |
| CUBIC | 349 | 50 to 60 | 603 | 67 to 231 |
| CUBIC, `tcp_slow_start_after_idle=0` | 363 | 44 to 45 | 531 | 124 to 205 |
| BBR, `SO_RCVBUF` after the handshake | 212 to 226 | 65 to 79 | 435 to 494 | 83 to 140 |
| BBR, `SO_RCVLOWAT` raised and lowered again | 204 to 223 | 68 to 86 | 486 to 527 | 85 to 173 |
| BBR, `SO_RCVBUF` of 2 MiB on the listener | 75 | 68 to 71 | 414 | 81 to 95 |
| BBR, `tcp_rmem` starts at 2 MiB | 77 | 72 to 75 | 456 | 82 to 145 |
| CUBIC, the same | 51 | 47 to 52 | 467 | 131 to 221 |

**Only a link's first large copy is slow,** but each slot has a new builder, whose links have carried none. We had suspected the restart after idle time; small frames prevent that. With large packets the cause is the initial receive window of 64 KB. With ordinary ones it is mostly the congestion window, so there the only remedies are smaller copies and links that are used again. We did not try a larger `initcwnd`.

We ship the sysctl. `SO_RCVBUF` gains the same here, but it turns off autotuning and is cut to `rmem_max`, which is 208 KB on older kernels, so there every copy would be slow.

## 10,000 transfers a second

On one machine (6 nodes, 8 contended cores, 80 ms between sites) the p99 was 2.25 s. The 40 banks kept up: a request left 19 ms after it was due. The account with a quarter of the load was no slower than the others. The time was the segments' cycle of about 650 ms, and a tenth of the transfers missed one.

**The question:** on 120 nodes in three sites, with real TCP between them, which phase sets that cycle?

At `4adde2a6`, with the sysctl, on 40 hosts of 8 cores without AVX-512, 1,199,878 transfers had a p50 of 1.11 s and a **p99 of 2.15 s, against 2.** Every result was right. The hosts were 75% idle, and the busy sender's p99 was 2.16 s.

**The proposer waits for a confirmation that cannot come in time.** A member's other two nodes are in other sites, and fetch a large proposal's parts from the builder, so the answer takes four crossings and 211 ms. The signer waits 163 ms. Of 130 such segments it signed 129 unconfirmed, so a quarter of the cycle bought nothing. An initial segment does wait for the answer, which took 436 ms on a connection that had carried nothing large. It follows the slot's last segment by 1.3 to 1.8 s, and initial segments had four fifths of the transfers that took over 2 s. One proposer with a second node in its own site made 14 segments; the mean was 8.9.

## With probes

**The question:** do SEGMENT-PROBE-1, the sysctl and a bank's second node remove the causes above, on 600 nodes?

At `90a64a88`, on hosts as contended as the first run's (10% stolen, 54% on one), the steady p99 over 16 slots was 1.01 s, against 1.41. The slowest 1% now had their proof 463 ms after the signature, against 959, and often before their first node had finalized it. They still reach the builder late.

**The push works.** Directly after a loss it reached 409 to 419 of the 420 survivors, and a burst's segments were certified in 450 to 630 ms, 9 or 10 in a slot. The probes' gain was not separated from the sysctl's.

**The losses were slower all the same: 4.88, 8.05 and 6.60 s.** In the first run, no later slot of a burst had happened to have a lost proposer. Here each loss had one or two, as two thirds of such bursts will. The slowest:

| From the last build before the lost proposer's slot | s |
|---|---|
| The rest of that slot | 1.46 |
| The second backup misses its first turn, since large segments have lengthened R | 2.95 |
| Its view change may carry only 1,024 transfers | 0.58 |
| The backlog of about 16,000 is built and confirmed | 0.35 |
| It spreads as a manifest, and is finalized | 2.76 |

In the third loss, two view changes in a row included 2,048 transfers in 5.2 s. Those proposers had not voted since the loss, up to 14 s earlier.

## 10,000 a second again

**The question:** do SEGMENT-CONFIRM-1 and pushes of up to 12,288 transfers meet the target of 2 s?

At `683b9634` the p50 was 0.70 s, the **p99 1.46 s** and the maximum 2.05 s, with 14.7 segments a slot. Every result was right. The median confirmation took 24 ms instead of 164, and the median node imported 114 ms after the signature instead of 221. These hosts had AVX-512 and needed about half of the CPU time, so the gain is not the code's alone.

## Losses in a burst again

**The question:** with those pushes and a shorter timeout for backups, does a loss in a burst meet 4 s, and does a backup's large second segment collide with the next backup's turn?

At `e1ba8dd5` the p99 was 4.53, 3.54 and 8.33 s, on the most contended hosts so far (17% stolen, and over 35% on eight). Every promise held. No backups collided, a view change at a slot's start came after 0.7 to 0.9 s, and a backlog of 12,000 was certified in 1.8 s. The third loss had three lost proposers in a row.

**Its slowest transfers met an ignored route.** A view change had recorded who was missing, which made another group a possible proposer. That group published its route 170 ms after the block was signed. A node that has not imported the block ignores such a route, gossip does not deliver it again, and a node asks only for the next slot's. Of 42 nodes with transfers, 38 forwarded to that backup within a second, two after 3 and 5 s, and two never. So those two banks missed a whole slot. Without them the p99 was 5.96 s. The signer now repeats a late route once.

## Every target in one deployment

**The question:** with that repetition, what are the figures for the steady load, three losses with and without a burst, and the file?

At `f7eb2058`, with 10% of the CPU time stolen (58% on one host). Every promise held and all 821,094 transfers settled. The p99 was 1.25 s for the steady load, 2.03, 1.80 and 1.89 s beside the file, and 1.26, 2.02 and 1.66 s after a loss. The steady load's 33 slots, to compare with the first tables:

| ms | Measured | Limit | Ratio |
|---|---|---|---|
| The typical transfer | 600 | 340 | 1.8 |
| The slowest 1% | 1,245 (maximum 2,657) | 540 | 2.3 |

| A transfer's phase, ms | Typical | 90% | 99% | Median of the slowest 1% |
|---|---|---|---|---|
| The bank, until its request | 1 | 11 | 45 | 1 |
| The acknowledgement | 9 | 38 | 139 | 9 |
| Forwarding | 39 | 67 | 117 | 10 |
| The wait for the segment, and the build (5, 11 and 131) | 193 | 340 | 644 | 857 |
| Confirmation and signature | 7 | 14 | 129 | 129 |
| From the signature until the median node has finalized it | 345 | 377 | 418 | 1,038 |
| The same until the bank has the proof | 353 | 397 | 507 | 1,052 |

| A segment's phase, ms from its signature: the median segment (the slowest 1%) | 50% of the nodes | 90% | The last |
|---|---|---|---|
| Spread | 57 (87) | 97 (129) | 465 (10,573) |
| Imported | 90 (118) | 134 (183) | 11,841 (23,478) |
| Voted | 97 (129) | 131 (170) | 269 (4,240) |
| The member's sum | 176 (223) | 214 (261) | 704 (7,403) |
| The certificate | 220 (266) | 246 (301) | 9,313 (23,419) |
| The finalize vote | 227 (273) | 250 (300) | 411 (4,814) |
| Its sum | 301 (349) | 328 (380) | 475 (4,395) |
| Finalized | 345 (404) | 367 (464) | 11,848 (23,829) |

The hosts' time was 21% computing, 7% system calls, 16% tunnels, 10% stolen, 3% waiting for the disk and 41% idle. The most contended host had a sixth to a fifth of the last tenth of the nodes. The last nodes were about 12 s behind.

**The slowest 1% no longer come through particular banks, but from one slow proposer.** In slot 21 the proposer's signer was on that host. It made 8 segments, and signed the last 141 ms before the slot's end, which got 28 votes. That slot and the next initial segment had 651 of the slowest 661 transfers, and the p99 without them is 839 ms. No backup replaces a proposer that is slow but not silent.

**A loss in a burst took 1.90, 8.05 and 1.65 s.** The two fast ones lost none of the burst's proposers. In the slow one:

1. The proposer was lost in the middle of a push. 73 survivors voted for that segment, so the backup's view change got 347 votes, and the last 3.7 s of the slot finalized nothing.
2. The next slot's proposer was lost too. Its backlog was past the push limit, and was finalized 1.7 s after its signature.
3. 965 transfers, all held by heron nodes, then missed that backup's whole slot, although those nodes' other transfers did not. [failover.md](failover.md) has the probable cause. The other clients' banks had a p99 of 6.67 s.

We did not measure whether the repeated route helped.

## Cut pushes and orphaned transfers

**The question:** with SEGMENT-STATUS-2 and the resending of orphaned transfers, which waits remain when a site is lost in a burst on 600 nodes?

At `3dc5b86d`, with 6 to 11% of the CPU time stolen (36 to 52% on the worst host), 12 steady slots had a p99 of 0.95 s. **The minutes from the three losses had 2.92, 2.26 and 3.65 s,** and the slowest transfer took 4.4 s. Every promise held. The first and third losses each took two of the burst's proposers. No vote was split, and no bank missed a backup's slot. But no push was cut midway, so that fix was not exercised.

| The slowest transfers: from the last build before a lost proposer's slot | s |
|---|---|
| The rest of that slot | 1.08 |
| The first backup signs its view change, in its first turn | 0.73 |
| That is certified, and the backlog is signed | 0.62 |
| The backlog is finalized. The median node imports it after 0.7 s, and 90% after 1.2 s | 1.44 |

**A burst's p99 is the gap at the slot's end,** with or without a loss. Where the cycle exceeded 500 ms, the last request came 4.7 to 5.1 s into the slot, and its certificate after the deadline of about 5.25 s. So the next build followed 0.9 to 1.3 s later. That initial segment had 3,000 to 4,000 transfers on a new builder's links, and took 0.7 to 1.0 s. Such slots had a p99 of 1.9 to 2.3 s; one with a cycle of 390 ms had 1.27. We built none of these remedies:

| Option | Computed effect |
|---|---|
| Spread the segments so that the last is at the deadline | In a model fitted to these cycles, the median gap falls by 150 ms and its 90th percentile rises by 250: one late certificate then loses a longer cycle |
| A deadline of `slot_end - 125 ms - (r - T)` | One more segment in five of eight slots, whose quorum would come at about the limit for votes. A miss costs 500 ms |
| A last segment of only the 1,024 oldest transfers, until about 5.55 s | About 0.3 s. `SegmentRequest` would need a limit, in all three clients |

We had expected the first to work, until we ran the model.

**A site that returns is short of CPU time for 25 to 45 s,** since 15 nodes on four cores import the missed minute. Up to 109 nodes had not caught up after four slots and returned to syncing. Two proposers there stopped after their initial segment, which cost 2.1 s at most. On two hosts, one slow and one contended, most nodes stayed seconds behind for minutes after a burst.

## With polls, at `ef39522e`

The first of the three final runs of [benchmarks.md](../docs/benchmarks.md#600-nodes-in-three-sites), without tracing: the times are from the signers' logs and the recorder, on the hosts' own clocks. The limit is counted as above. At 7,000 a second it adds 15 nodes' signature checks on four cores, at 9 µs each for a segment of one interval: 90 ms.

| From the intended submit time to the proved result, ms | Standard load | Limit | Ratio | 7,000/s | Limit | Ratio |
|---|---|---|---|---|---|---|
| The typical transfer | 518 | 340 | 1.5 | 1,263 | 430 | 2.9 |
| The slowest 1% | 739 | 540 | 1.4 | 2,626 | 630 | 4.2 |

| ms: typical, 90%, 99% (the median of the slowest 1%) | Standard load | 7,000/s |
|---|---|---|
| Until the acknowledgement | 11, 37, 69 (13) | 42, 221, 555 (49) |
| Until its segment is signed | 235, 385, 438 (433) | 574, 995, 1,480 (963) |
| From there until the median node has finalized it | 310, 330, 391 (355) | 680, 1,038, 2,000 (2,000) |

| Signers that have voted, ms from the signature: the median segment (the slowest 1%) | 50% | 90% | The last |
|---|---|---|---|
| Standard load | 98 (130) | 132 (166) | 188 (230) |
| 7,000/s | 421 (730) | 519 (880) | 821 (1,211) |

| The hosts' four cores, % | User mode | Kernel, with the tunnels | Stolen | Waiting for the disk | Idle |
|---|---|---|---|---|---|
| Standard load | 24 | 26 | 6 | 3 | 41 |
| 7,000/s | 47 | 24 | 5 | 2 | 22 |

No host had over a tenth of the last tenth of the votes. At the standard load, the slowest 1% just missed a segment, and a quarter came through one node. At 7,000 a second, three quarters of them were in one slot's last segment, which took 2 s to be finalized.

## What stands in the way

- **The interval and the crossings.** At the standard load a transfer waits up to 375 ms for its segment, which is final 310 ms later. On quiet hosts that is the same as in 0.4.0. A p99 of 0.65 s with 40 ms on every link needs a shorter interval, and so more CPU time.
- **CPU time.** A node needs 390 ms a slot at the standard load, as in 0.4.0, and 770 against 820 at 7,000 a second. There, a host's 15 nodes import each segment together. [segment-cost.md](segment-cost.md) has the profile, which is flat apart from the cryptography.
- **One slow proposer** still decides the p99: 0.85 s in one final run, and 1.07 s on more contended hosts. It is replaced only if it is silent for 562 ms.
- **A slot's last segment** that is too late for a lock waits for the next slot's first.
