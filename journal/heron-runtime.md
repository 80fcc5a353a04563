# heron: process settings and idle wake-ups

**Problem.** In a system-wide profile of 600 nodes, `nanosleep` was 12% of heron's CPU time and page faults 9%. After each wake-up of an idle process, the Go runtime's monitor thread sleeps 20 µs at a time.

## Timer slack

An unprivileged thread can set only its own slack, and the monitor starts before `main`. So heron sets the slack and executes itself again, which repeats about 14 ms of initialization.

One network of 12 nodes with `GOMAXPROCS=2`, 3 s slots and 2,000 transfers a block ran several settings side by side, four nodes each, for 20 slots. The nodes' API loads differ, so the monitor's share is the figure to compare.

| Slack | Monitor, ms a slot | Share of the node's CPU time |
|---|---|---|
| 50 µs, the default | 33.7 to 43.6 | 20% |
| **1 ms** | 12.7 to 18.1; 11.3 to 15.0 in the second network | 8.7%; 8.4% |
| 3 ms (second network) | 8.6 to 10.6 | 6.7% |
| 10 ms (second network) | 6.1 to 7.5 | 5.0% |

1 ms was chosen. Every timer may be late by the slack, and the monitor is also what takes a processor from a thread that blocks in fsync, so a larger value would stall a node with one core.

**What failed.** The exec first came after the flags were read, so `--config-file` was read twice. From a pipe the second read was empty, and the node silently ran without those settings. The exec is now in `init`, for every command. That also keeps it on the main thread, the only one that has a supervisor's parent-death signal; the old placement did not lose that signal in 120 starts, but nothing guaranteed it.

## Timers of an idle node

The collector's tuner woke 4 times a second and Pebble's compaction scheduler 10 times; each was 0.47% of the profile, without the runtime's cost of waking. The tuner now runs after each collection. Pebble exports its scheduler without the timer only under a name that ends in `ForTest`. The timer exists to notice a higher concurrency limit, and heron's limit is always one. An idle store took 10.8 to 11.0 ms of CPU time in 6 s with the timer and 0.4 to 0.6 ms without (three runs each, side by side on a loaded machine, 1 ms of slack). The tuner's gain was not measured separately.

In Pebble 2.1.7 that constructor returns the default scheduler's type and omits only the timer's goroutine. A scheduler of our own would repeat its locking. heron used it for a time, and now has the default scheduler again: 0.47% does not justify a dependence on a constructor for Pebble's tests.

## Page faults

**Wrong guess:** that the runtime returned and took back memory in each cycle at a tenth of the CPU time. With the changes of [heron-state.md](heron-state.md), a node whose heap has reached its size takes 50 to 110 faults a slot, with the memory limit and with plain `GOGC=100` alike. The count before those changes was not measured. In the 600-node profile, clearing new pages was 9% by weight but under 3% of the samples, so part of it is probably the virtual machine's cost of touching a page for the first time.

## CPU time at 25,000 transfers a second

**Problem.** An earlier build did not sustain 25,000/s on one core, and a transfer cost 18 µs at 16,667/s although import takes 7. The failure did not recur in `bin/bench --suites capacity --clients heron --rate 25000 --profile`, even before the change below, so its cause is unknown.

Node 0's profile, in µs for each of the network's 1.2 million transfers, one run each on a shared machine:

| Work | Before | After |
|---|---|---|
| Signatures of submissions | 3.5 | 2.7 |
| Signatures of forwarded batches | 1.8 | 1.4 |
| Signatures on import | 1.8 | 1.3 |
| Submission, other work | 2.1 | 1.8 |
| Forwarded batches and import, other work | 1.1 | 0.8 |
| Pebble's compactions and flushes | 3.1 | 3.2 |
| Pebble's write-ahead log | 0.6 | 0.1 |
| Network, block building, garbage collection and the rest | 2.9 | 3.2 |
| Total | 16.8 | 14.5 |

A node receives about a quarter of the submissions, so their signatures cost about 14 µs each. `BenchmarkFindInvalid` takes 25 µs a signature in batches of 8, 9 in batches of 64 and 4 in batches of 2,000, which suggests small batches; their sizes were not counted. A group of submissions opened only while another request was active, and one core mostly runs requests in sequence. A group now also opens within two windows of the last overlap. A lone client never overlaps, so it still never waits; concurrent clients wait up to 30 ms more often.

| CPU ms a slot; every run was sustained | Before | After |
|---|---|---|
| 8 slots of 2 s, alternating, seeds 1 to 3 | 813, 803, 830 | 767, 725, 695 |
| 10 slots of 6 s, one run | 2,289 | 2,069 |

In the last run p99 inclusion rose from 8.0 to 8.9 s and the peak of unacknowledged transfers from 1,536 to 9,212, but the load average also rose from under 20 to 135. In the alternating runs p99 inclusion was 2.7 to 3.1 s before and 2.7 to 2.8 s after. Compaction is now the largest single cost, and was not changed.

## Measured again after the vote grid

Each setting was switched off in some nodes of one network of 12, on a busy shared machine (load average 96 to 186). Figures are CPU ms a slot for each node. Under load the nodes' shares of the submissions differ, which explains more than most settings do.

| Without | 1 s slots, 5 transfers/s, 36 slots | 6 s slots, 333 transfers/s, 24 slots | Peak anonymous MiB under load | Decision |
|---|---|---|---|---|
| Nothing | 36.6, 36.9, 37.4 | 241, 284 | 64 | |
| Raw socket system calls | 36.3, 37.0, 37.9 | 235, 234 | 62 | Deleted |
| Filtering and coalescing beneath gossipsub | 35.3, 38.2, 35.9 | 278, 226 | 62 | Deleted |
| Timer slack | | 281, 339 | 64 | Kept |
| Timer slack and the malloc settings | 41.3, 41.6, 40.4 | 286, 335 | 63 | Kept |
| The collector's tuner (`GOGC=100`) | | 289, 237 | 69 | Kept |

- The exec saves 10% of a nearly idle node's CPU time. A variable of its own now skips it; before, setting `MALLOC_ARENA_MAX` also lost the slack.
- The malloc settings and the tuner save no CPU time on a healthy network. They stay for their effect in a stall ([heron-memory.md](heron-memory.md)), which was not measured again. The 72 MiB is the tuner's lowest limit: without a minimum, a small heap would be collected at 15% growth.
