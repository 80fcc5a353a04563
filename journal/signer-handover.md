# Stopping a signer without a cost to payments

**Problem.** A restarted signer skips the slot of its fence and the next two. If it is the proposer of one of them, every payment waits for a backup's turn.

**Where the time goes.** With 40 ms on every link, the fence is set about 0.1 s after `signer started`, which is one round trip. The other 12 to 18 s are the margin of two slots.

## Options

| Option | Why not |
|---|---|
| No margin after a clean stop, which the record would note | An old copy of the record has that note too, and the fence exists for old copies (P3) |
| A margin of one slot | The model signs twice: the earlier process may sign one slot ahead, and the new clock may be one slot slow |
| Hand the slot to the backup with a signed message | A new message in three clients, to save one turn |
| Stay until the end of the own slot only | It misses a proposal in the next two slots |
| **Exit when no proposal is listed for this slot or the next three** | Chosen (SIGNER-STOP-1) |

Nodes list proposals four slots ahead, so the signer needs nothing new from them. The third slot allows 6 to 12 s for the restart. With 600 groups, 99% of signers exit at once. The limit of 8 slots matters only with a few groups.

## Results

24 nodes with 6 s slots, 40 ms on every link and 333 transfers/s, on 8 cores. Eighteen signers get SIGTERM, one in each slot, and start again when they have exited. The first pair ran one after the other, and the second at once.

| | p99 | Slowest transfer | View changes |
|---|---|---|---|
| Exit at once | 1.01, 1.19 s | 1.86, 1.90 s | 2, 2 |
| Handover | 0.67, 0.71 s | 0.77, 0.88 s | 0, 0 |

Three further pairs with 12 nodes ran on a machine that was far short of CPU time. Their latencies (p99 8 to 108 s in both variants) show only that. They had 3, 0 and 1 view changes without the handover, and none with it.

`TestRestartAfterHandoverMissesNoProposal` tries every schedule of up to four proposals in six slots, with the slowest restart that the rule allows for.
