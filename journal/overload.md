# Overload with segments

**The problem.** 600 nodes on 32 cores had a p99 of 3.0 to 5.5 s at the standard load and 15 to 18 s at four times that, where release 0.3.0 had 10 to 17. With 2 s slots neither version recovered. [An earlier entry](overload-version-1.md) covers the overload of version 1's aggregation.

**The limit.** On that machine a segment costs about 0.55 s of all cores, and a transfer about 0.45 ms. Back-to-back segments therefore have a cycle of `0.55 s / (1 - 0.45 ms * rate)`, and the slowest transfer waits for two: 1.3 s at the standard load and 2.8 s at four times that, without the slot's own work. One block a slot takes 1.8 s of the machine, so 2 s slots leave no headroom.

## What grew with the lag

The signature logs give each segment's signing, votes and finalize votes. They showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| The pacing delay `4 T - 10 D` | The machine was idle for about a third of the time | `2 T - 5 D`, and one short round ends it. A backup's timeout keeps the old figure as its margin |
| A long round forbade the slot's next segment | After a round of 2.4 s the deadline had passed, so the next initial segment had a whole slot's transfers and a longer round still | A request is allowed until three quarters of the slot |
| An initial segment could be locked only for two thirds of its slot | One that was certified at 4.1 s was final at 9.3 s. At 40,000/s, four of eleven were | Until 250 ms before the slot's end |
| Nothing paced initial segments | With 2 s slots each block started before the last was certified; up to 73 nodes were syncing, and the head was up to 6 slots behind | SEGMENT-PACE-2 delays or skips the slot |
| A backlog was forwarded whole in every slot | See below | FORWARD-3, step 7, and FORWARD-5 |

## The signer's changes

600 nodes on 32 AMD EPYC cores, with the clients of `abc56bc9`. Each figure is one run's p99 in seconds. The variants ran in sequence on two machines, whose hosts' contention varied by more than the factors differ.

| Signer | Standard load | Four slots at four times that | 2 s slots |
|---|---|---|---|
| Before | 3.30 | 27.1 | 100 |
| The first three changes, with a factor of 0.5 | 3.08 | 11.6 | |
| 1.5 | 3.04 | 15.8 | No recovery in 400 s |
| 2.5 | 2.34 | 10.9 | |
| 2 | | | No recovery in 215 s |
| **2, with SEGMENT-PACE-2** | 2.66, 2.76 | 13.2, 12.9 | 20.4, 9.1 |

The first three changes were measured only together. They cost CPU time where it is spare: 245 ms a slot against 193. A factor below 2 gains nothing, since the machine is then full and the rounds lengthen instead. With 40 ms links, 18 nodes still made 16 segments a slot, and 15.2 with 28% of the stake paused.

SEGMENT-PACE-2 first waited for any earlier import. A faulty proposer could then have stopped a fast network by releasing a part every 450 ms, so that wait now needs a long measured cycle and a recent block. This restriction came after the runs above.

## Congestion collapse

On too few cores, `stall-flat-memory.yaml` finalized no transfer from slot 81 on, before its stall began. After a few missed blocks, every holder sent a block's worth in every slot, and planning, sending and verifying that took a quarter to a third of each client's CPU time. Builds of 10,000 transfers missed their slots or were orphaned, and the signer took the first answer, which was an overloaded builder's empty block. The limit for a backlog applied only after full blocks, so never.

Now the limit also applies while blocks do not drain the queues. It starts at 256 and doubles with each block that succeeds. We ran this on two cores, with 1 s slots and a burst of 6,000/s that exceeds them:

```yaml
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32}
slots: 70
load: {rate: 500, bursts: [{slot: 15, duration_slots: 20, factor: 12}]}
```

| Variant | p99 of each run, s |
|---|---|
| Before | 97, 88, and one with 50,030 of 145,007 transfers final at slot 201 |
| **The forwarding limit, and no empty blocks** | 74, 69, 69 |
| The same, and the signer asks only one builder | 104, 65 |

The overload ends, but slowly: goodput is about 1,700/s, where the import alone would allow about 5,000 (computed). The limit doubles until blocks take several slots again, and many builds are discarded or orphaned.

**With the limit, that file collapses later, in another way.** At `34499746`, on eight cores that lost up to half of their time to the host, the head kept up until about slot 550. By slot 1,500 a full block of 10,000 transfers took over two of the file's 500 ms slots, so SIGNER-BLOCK-4 allowed one block in eight slots. That is at most 2,500 transfers a second of the 4,000 offered, so every later block was full and late too. We stopped the run at slot 1,971. The way out is a smaller block after late ones, which needs a limit in `BuildRequest`; it was not built. With 6 s slots a block would have to take 12 s.

## 40,000/s on four cores

The high p99 has two parts.

1. **The change from streaming to bulk blocks loses most of a slot's work.** At 36,000/s the segments grew through 12,000, 31,000 and 48,000 transfers. The last missed its votes and delayed the next initial segment to 4.3 s. At over 90% CPU use that backlog never drains. A large head now ends streaming at once, so previews start in the same slot; that was not measured alone.
2. **Above 11,000/s the bulk mode never ends,** since every slot's block is then large. The same clients stream 40,000/s with a p99 under 3 s until one delay of about a second makes a segment large. This is not fixed. The way back needs segments that can be previewed: without that, a catch-up segment is served at only about 50,000/s.

## Wrong guesses, and what failed

- We blamed spurious view changes. The 600-node runs had none, before or after.
- We blamed nodes that return to syncing. With 6 s slots hardly any did; with 2 s slots they follow the lag.
- A threshold of 24,576 transfers for a large segment would have ended streaming earlier. heron's runs recovered from segments of 27,000, which that rule would have turned into the bulk mode for good.
- Asking three builders triples a slow build's work, but asking one gained nothing (above).
- Segments that are requested near three quarters of a slot often miss their votes. A deadline of one round before the slot's end gave 29 and 45 s against 18 and 70 (27 nodes on two cores, 3 s slots, four times the load), which decides nothing. It is not in the code.

## Admission

Where block space is the limit, refusals work. `bin/bench --suites overload --clients mixed --rate 8000 --slots 8` offers 16,000/s to blocks that hold 10,000/s, with pools of one block. In one run, nodes refused 2,362 requests, goodput stayed at 10,000/s with the busiest core at 39%, and no bank left its node.

No refusal was added. `pool_full` begins at four blocks, so a network that is short of CPU time rather than of block space accepts a backlog that takes it a minute or more. The forwarding limit keeps that backlog from adding work, but other payments wait with it.
