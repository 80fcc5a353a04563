# 600 nodes

## Problem
A node and its signer may use 120 ms of CPU a slot. On one 32-core machine that is also a latency limit: all 600 nodes import a block at the same moment, so each millisecond before a node's vote adds 19 ms to everyone's wait.

## One machine
Both rows are single runs of about 25 slots with `slots_per_checkpoint: 1`, on two machines of the same type, with a profiler running for four slots.

| Commit | CPU ms a slot: heron, coot, teal | p99 to inclusion | p99 to finality |
|---|---|---|---|
| `c60a902` | 169, 173, 164 | 8.6 s | 15.3 s |
| `49ee05b` | 100, 100, 114 | 7.1 s | 13.9 s |

From twelve nodes and from 2-core hosts we had expected 250 to 500 ms, and doubted that the network would fit at all. That guess was wrong by half: those nodes served banks, or paid for tunnels. The second wrong guess was that signatures would dominate. A system-wide profile gave the whole import 20% to 27%. In heron the Go runtime's monitor thread, which sleeps 20 µs at a time after each wake-up, took 12%, and page faults 9%. A Go CPU profile shows neither.

What closed the gap: a timer slack of 1 ms, blocks in pulled parts, fewer allocations, gossip that is not returned to peers that sent it, and vector arithmetic for Ed25519. At 600 nodes they were measured only together. Each one's own gain on a small network is in the clients' entries. `49ee05b` still had coot's verifier in assembly, which the requirements forbid; the Go version is estimated to cost 8 ms more. teal had no vector verifier yet.

## What failed
- The first run of `full-network-failures.yaml` starved its own runner. Each of the 1,200 processes had its own session, and Linux shares CPU time among sessions, so submissions stopped for tens of seconds. Children now stay in the runner's session at a lower priority. We stopped that run at slot 162, after finality had resumed, because the disk was nearly full.
- The second shared the machine with a 120-node stall and with compilers. It reached 100% CPU at slot 17 and was still there, without finality, when we stopped it at slot 59 ([overload.md](overload.md)).

## Three sites
Forty hosts, 80 ms round trips, 0.1% loss, `slots_per_checkpoint: 1`, one run each. The first two rows had 2-core hosts and the last 4-core ones, so the gain is not the code's alone.

| Commit | p99 to finality | CPU ms a slot | Copies of a block |
|---|---|---|---|
| Before the new aggregation timers ([wire-design.md](wire-design.md)) | 16.4 s | about 800 | |
| `d016ca4` | 14.1 s | about 500 | 2.5 to 4.9 |
| `74bd36d` | 13.1 s | 124 to 145 | 1.04 |
