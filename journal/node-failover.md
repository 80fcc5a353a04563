# Leaving a node within two seconds

## Problem

A frozen first node cost each command its 30 s timeout, and a cut-off node, which gives no error, cost 30 s or eight slots. When a site is lost, that wait is its banks' latency.

## Options

| Option | |
|---|---|
| A timeout of 2 s on each request | Fails a large block or state on a healthy node. Not built |
| Send each request to two nodes | Doubles the signatures that nodes verify. Not built |
| **Probe the node beside a slow request** | Chosen. The request is aborted only if the probe has no answer for 1.1 s and another node answers |

A pool that waits also polls its node four times a second. When nothing was finalized for a slot it asks a sample of the others: the first four and those at powers of two, because neighbours in a list share a site. It moves only to a node that proves the later block, and leaves one that reports a finalized slot without proving it.

## What it costs

Failing over resends the pending transfers, so a false alarm adds load just when nodes are slow. The probe's timeout therefore grows by 10 µs for each transfer in the latest blocks, and doubles when several nodes seem silent in a row. At 60,000 transfers a second on three nodes, 40 banks did not fail over once.

That was not enough. With 60 nodes on a saturated machine, in a 200-slot stall at 2,000 transfers a second, submissions took up to 4.8 s against a timeout of 5 s, and few blocks included anything. Each bank moved about every 10 s and resent its whole backlog, so that many nodes verified, stored and forwarded the same transfers. 205,475 never finished. The wrong guess was that a failover which does not help is harmless.

| Change | In a test on a simulated clock |
|---|---|
| If a second failover comes before the backlog is included, only the oldest 256 transfers are resent, and two more for each inclusion. The number of idle blocks that causes the next one doubles | 43,200 resends of a backlog of 1,600 in 100 empty blocks fell to at most 3,200 |
| Timeouts and lag count toward the backoff as silence does, each step outlasts the timeouts that it stretched, and a pool that has backed off does not return to its first node | At most 6 failovers in two minutes among nodes that are all slow |
| A sender's status queries back off, until the outbox reconnects | Without the exception, a lone node that restarted with an empty disk was noticed up to 32 slots late |
| A reorg resends only what the current node never acknowledged | Not measured |

## Measured

With the first of four nodes stopped, `transfer send --wait acknowledged` took 0.40 s on a busy machine, against 30.2 s before. On a simulated clock, two of three nodes that fail together in any of six ways cost at most 2 s.

That test failed intermittently, and the fault was real. The pool waited 1.25 s for its node to catch up, and then moved to the node that had been ahead, which had stopped meanwhile. The two waits added up to 3 s. It now probes again before it moves.

## With segments: when a result is overdue

On 600 nodes, the whole tail of a burst (p99 3.2 s) came from banks whose first node was frozen for 4 s, or alive and 1 to 5 s behind. The comparison above starts only after a slot without finality, and never for a node that lags a few seconds and still makes progress.

The outbox now times one transfer at a time, the newest: the oldest would not show a steady lag. After twice the median of the last five waits, and at least 0.8 s, the pool asks a sample for their statuses. It moves if its node does not report another's proved finality within a third of that time. That period grows with the recent blocks, the queue that would be resent, and the backoff. Each comparison that changes nothing counts as a wait, so in a stall they become rare.

Sending and reading through two nodes at once was not built. The outbox's record of what a node holds is for one node, and a move does the same with no second copy of that state.

| Wait in s | Without | With |
|---|---|---|
| A simulated clock: each answer takes 1 s; the node is behind | 4.2; 2.6 | At most 1.3 for each |
| 12 nodes at 200/s; three pauses and two partitions of one node, 4 s each: p99 | 0.95, 0.94, 1.46 | 0.63, 3.03, 1.28 |
| The same: maximum | 2.93, 2.89, 2.85 | 1.40, 3.50, 1.98 |

The runs alternated on shared cores. In the worst one the chain itself was short of CPU time: a segment's p99 from its signature to finality was 1.26 s, against 0.27 to 0.60 s in the other four for which it was read. So the maximum fell in two of three runs, and the p99 is not shown to have. At 3,333/s on four nodes and the same cores, two runs had no failover. It was not measured on 600 nodes.

## The remaining waits

Each wait below was found by reading the path of one fault, and has a test on a simulated clock, with a segment every 200 ms.

| Fault | What the bank waited for | Change | Wait in that test |
|---|---|---|---|
| 13 of 15 nodes are silent | A sample had the first four nodes and those at powers of two. The rest were probed after its timeout, and the search began only after the watchdog's | Statuses are asked of 16 at once, and the search runs during the watchdog's last 0.5 s | At most 1.3 s |
| The node does not forward | Four slots | It is left if a block arrives half a result timeout after the submission, and nothing of the bank's is included for the other half | At most 1.4 s |
| One pause after another | Each doubled the timeouts for 20 s or more | Five timely results end the backoff | At most 1.3 s each time |
| The node is killed | The next status query, up to 0.25 s | The end of the event stream triggers it | Not measured alone |
| Every node answers 429 | Nothing, but each attempt sent the batch to every node | Three nodes, then `Retry-After` | |

The first form of that rule also counted large blocks, one a slot. At 40,000 transfers a second it made 17 needless moves in a minute.

A node that does not forward cannot be told from a slow network while no block arrives. Moving then too would have every bank resend in each stall, so on an idle network such a node costs the wait for the next slot's first block.

The load generator's banks share one cache of blocks, and each waited for another's download from a paused node. That put one bank's fault into all banks' figures. A caller now waits 50 ms for a download from another node.

## A node that is only slow

In a trace of 600 nodes, 82% of the slowest 1% came through five banks whose node was on a slow host. No result was overdue, so nothing above applied. They paid three times: 208 ms behind their previous request, 212 ms to the builder, and 557 ms more for the proof.

| Change | Reason for its limit |
|---|---|
| A submission overlaps an unanswered one after 50 ms, for other accounts | Earlier overlaps [made heron group the requests](bank-latency.md). One account's transfers would meet `nonce_gap` if they passed each other |
| The pool follows a second node's finality, and a block is read from whichever proves it first | Only if that node answers in 40 ms: three requests to another site take longer than waiting |
| It moves if that node's proofs lead by 150 ms in the median of seven, and does not return until the first is level | A proof is timed, because an event could be false. The time between moves doubles, since the bank's own load may be what slows a node |
| It moves at once if its node lacks, after 0.55 s, a segment that the second has proved | That is evidence that the network is not at fault, so it needs no overdue result. A paused node then costs at most 0.8 s in the test |

All of this stops in a backlog or a backoff. It costs one event stream, and one proof for each segment, whose signature is verified once for both nodes. [hedging.md](hedging.md) continues from here, and replaces the limit of 40 ms.

## On real nodes

`bin/bench --suites failover --clients mixed` ran once with the banks' programs of `48c12dc2`, between the two runs of [the later figures](figures-0.4.0-development.md#one-bank). So the gain is clear only for a pause. The changes were not timed one by one.

| p99 in s: SDK, gateway, `transfer send` | Before |
|---|---|
| Killed | 0.44, 0.45, 0.50 |
| Paused | 1.83, 1.91, 1.85 |
| Lagging | 1.22, 1.22, 1.01 |
| Every node restarts | 0.43, 0.43, 0.44 |

`failures/bank-node-faults.yaml` with only the first table's changes showed no gain: its slowest transfers took 1.6, 2.6, 2.2 and 2.6 s for the kill, the pause, the partition and the 13 paused nodes, against 1.3, 2.4, 1.1 and 2.5 s before, in one run each on a host whose p50 was 0.99 and 0.78 s. Its banks list all 60 nodes, so the earlier sample already had live ones. The paused node's slowest transfer was signed into a segment 1.9 s after it was due, which led to the rule of 0.55 s.
