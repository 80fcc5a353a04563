# What the fixes of 1014 and 1147 cost

**The question.** [`Submit` now waits for its fsync](bug-1014-submit-returns-before-fsync.md), and the load generator called it serially. [A busy account pauses](bug-1147-second-outbox-never-wins-a-nonce.md) for 400 ms after 45 s. What did they cost against 0.4.0?

**The method.** The banks' program of each version ran in turn against the same four nodes, all on four cores of a shared machine (load 18 to 300). Three accounts sent 21%. Each fsync of the later versions slept for the given time; 0.4.0 makes none on this path. *After* includes [hedging](hedging.md). Every result was right.

| p50, p99 in s; the banks' system time in s | 0.4.0 | Before | After |
|---|---|---|---|
| 333/s, 66 s, in memory + 20 ms | 0.28, 0.48; 6.2 | 0.27, 0.47; 8.6 | 0.26, 0.46; 7.3 |
| 3,333/s, 66 s, in memory + 10 ms | 0.43, 0.73; 9.5 | 0.39, 0.72; 8.7 | 0.37, 0.70; 9.9 |
| 7,000/s, 66 s, on disk + 5 ms | 0.62, 3.25; 10.6 | 0.52, 1.12; 31.0 | 0.39, 1.47; 18.0 |
| The same, 24 s | 0.42, 0.79; 4.5 | 0.47, 0.89; 12.6 | 0.37, 0.60; 6.6 |
| Again | 0.43, 0.84; 5.3 | 0.86, 1.87; 9.6 | 0.65, 2.18; 6.6 |

The first two rows ran beside tests at low priority. **The p99 at 7,000/s varies more between runs than between versions,** so it shows neither a gain nor a loss. The p50 fell in each of the five pairs.

## The fsync

A slow fsync alone cost little: a row waits for at most four, which is small beside a segment. The cost was the number of fsyncs, from 40 banks on one disk. In a profile at 7,000/s, `syncFile` had 10% of the CPU time, second only to signing (22%).

| Option | |
|---|---|
| Concurrent calls of `Submit` | They would reorder a sender's rows. Not built |
| Queue serially, and wait for each fsync on another goroutine | Built first. It makes as many fsyncs: on disk, one run had 10.3 s of system time against 13.6 before and 4.7 for 0.4.0 |
| **`StartSubmit`, and `Sync` twice a second** | Chosen. It is the first half of `Pay`, which makes no fsync either. `Submit` is unchanged |

Wrong guess: a first run, with `strace` delaying the fsyncs, had a p99 of 2.2 s against 0.6 s at 3,333/s. Without the tracer and the disk, that gap was gone.

## The pause

It stays. It is 0.9% of a busy account's time, and on average about half of those payments miss a segment (computed). At 333/s no payment took over 0.53 s. In the long run at 7,000/s, 117 of about 462,000 payments were due between 45 and 48 s and took over 0.7 s.

| Not built | |
|---|---|
| Pause only beside another outbox | A refused transfer leaves no trace, which is bug 1147 |
| Start the pause at a segment's build | The bank does not know when its transfers reach the builder, and an early start delays a whole segment's payments |
