# coot: block parts, gossip cost and joining

All figures are CPU time on a machine that other work loaded, so differences under a tenth are near the noise.

## Parts

Gossip delivered a block about five times. At a stall's peak, 16 MB of heap was read buffers and protobuf copies of 1.3 MB blocks.

`broadcast.Exchange` has no I/O. It does not queue frames: it signals a peer's writer, which takes what is due then. A slow peer therefore costs a few bits, and successive *haves* merge by themselves.

A part is hashed in a pooled frame buffer and copied once, into the final encoding of the block. Its transfer hashes go to the import. On amd64 and arm64 a `SignedTransfer` in memory equals its encoding, so decoded blocks and batches alias their bytes: 161 bytes a transfer instead of 289. The publisher hashes the signatures a second time for the part roots; that is one node for each block.

Received over imported bytes of the coot nodes in a mixed network of ten. The counters are cumulative, and a block that a signer publishes through a node is imported without being received, so the ratio can be below 1.

| Transfers a block | Healthy | After 25 to 30 s with three nodes down |
|---|---|---|
| 2,000 | 0.79 to 0.93 | 0.80 to 0.89 |
| 20,000 | 0.72 to 1.02 | 0.79 to 0.91 |

Twelve coot nodes with 1 s slots at a load average above 500 gave 0.89 to 1.20.

The first version did not count manifests as received bytes. A conformance case found that.

## Gossip

On 600 nodes, BLS was 24% of coot's CPU time and TCP writes 16%.

**Weighted sums.** The bucket method cost 192 full additions for each sum, however small the batch. Interleaved non-adjacent forms with the first weight fixed at 1 cost 22 mixed additions for each further item. Milliseconds for one batch, three alternating runs, set-up included:

| Items | Buckets | Non-adjacent form |
|---|---|---|
| 2 | 1.37, 1.01, 1.18 | 0.87, 0.91, 1.24 |
| 5 | 1.70, 1.50, 1.74 | 1.09, 0.93, 1.54 |
| 38 | 3.71, 3.15, 2.54 | 2.93, 2.60, 2.63 |

The batch interval stays at a sixtieth of a slot. A longer one would save pairings, but every hop of a vote and of an aggregate waits for it.

**Merged writes.** `BenchmarkGossipSlot`, 12 nodes in one process, 60 messages, one core:

| Option | Write calls in ten slots | CPU ms a node and slot |
|---|---|---|
| None | 42,801; 46,173 | 21.6; 21.0 |
| Between yamux and TLS, 1 ms | 17,663; 16,976 | 21.0; 20.1 |
| On gossipsub's stream, 5 ms (kept) | 17,293; 18,683 | 20.1; 20.2 |

I expected a gain of a third and got 5%; on two cores it vanished in the noise (17.7 to 24.2 against 18.3 to 23.3). Most of the cost is gossipsub's own work for each copy. The kept option delays neither parts nor requests. On a real network of 12 nodes, with few votes, the option below yamux showed no gain in CPU time.

**A duplicate counts as IDONTWANT.** Gossipsub forwards a message to peers whose duplicate arrived while it waited for its batch. The idea came from teal's author, in words. Copies fell from 5.0, 5.1, 5.6 to 4.2, 4.2, 4.3. CPU time did not change measurably (16.3, 20.1, 20.3 against 17.7, 19.3, 20.0 ms); it stays for the bandwidth.

**Not measured by themselves:** a status that repeats the head no longer wakes the syncer (1.2% in the profile), and a certificate is summed with one inversion instead of one for each subnet (0.7%).

## Fetch timeouts

On a saturated machine coot left correct peers out of sync 120 times. The timeout for "no new block" included the node's own wait for the import lock, and a block that gossip had delivered meanwhile was not new. Now only time spent waiting for the peer counts, and any block above the head at the fetch's start is new.

## Joining

With 100,000 accounts and two cores on loopback: 0.11 to 0.21 s to start, 0.02 to 0.03 s until the anchor is verified, 0.13 to 0.26 s for the state, and ready after 0.45 to 0.62 s with 4 to 7 blocks. Another join took 22 ms for each of 25 blocks of 2,000 transfers. There is no idle wait; the state is hashed three times (genesis, each chunk, the tree), at about 40 ms each.

Two changes are for many simultaneous joiners, and were not measured with them. A jump ends its round, so that blocks come from the peers found meanwhile and not all from two boot nodes. A node that a full boot node disconnects before it has learnt other addresses dials again after 2 s instead of a slot.

## Transient memory

These bounds are computed, not measured by themselves.

| Buffer | Before | After |
|---|---|---|
| 16 block responses | A whole block each, 21 MB | 64 KiB each, streamed from the block file |
| Forwarded batches | 1 MiB for each sending connection | Two of 512 KiB, and those of senders slower than a sixtieth of a slot |
| A stream's window | 4 MiB | 2 MiB |

One run of `stall-short` with ten coot nodes after these changes failed: finality had not resumed 165 slots after healing, and the memory ratio was 1.46. The nodes ran at a low priority, and the load average rose from 24 to above 1,200 during the run. The minority node that I examined imported the majority's branch at 0.6 blocks a second and reached slot 190 of it. It still used 120 to 270 ms of CPU time a slot, far more than those imports need. My guess, not profiled, is that proposals, forwarding and resubmissions on the losing branch take that time from the fetch.
