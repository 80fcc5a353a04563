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

In Pebble 2.1.7 that constructor returns the default scheduler's type and omits only the timer's goroutine. A scheduler of our own would repeat its locking. So the constructor stays, the limit of one is set explicitly, and a test writes past the level-0 stop threshold.

## Page faults

**Wrong guess:** that the runtime returned and took back memory in each cycle at a tenth of the CPU time. With the changes of [heron-state.md](heron-state.md), a node whose heap has reached its size takes 50 to 110 faults a slot, with the memory limit and with plain `GOGC=100` alike. The count before those changes was not measured. In the 600-node profile, clearing new pages was 9% by weight but under 3% of the samples, so part of it is probably the virtual machine's cost of touching a page for the first time.
