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

We then believed that these changes had closed the gap: a timer slack of 1 ms, blocks in pulled parts, fewer allocations, gossip that is not returned to peers that sent it, and vector arithmetic for Ed25519. At 600 nodes they were measured only together. Each one's own gain on a small network is in the clients' entries. `49ee05b` still had coot's verifier in assembly, which the requirements forbid; the Go version is estimated to cost 8 ms more. teal had no vector verifier yet.

## The 100 ms was partly the machine
The two rows above are from different machines, and we credited the code with the whole difference. Ten epochs at `4127aaf` refuted that. Within that one run, the epochs' means for heron were 134, 128, 140, 161, 188, 214, 190, 181, 164 and 160 ms. From the third epoch on, a 120-node network of ours used another two or three cores, and a linter ran for a few minutes. That does not explain all of it: the bursts' run, without them, took 150 ms at its start and 110 ms at its end for the same blocks. A profile at 155 ms had the usual shape, with every part slower. We suspect the host's other tenants, and did not prove it. Only an alternating comparison says what a change gains on these machines.

Running the two networks at once was a mistake for the main figure. p99 to inclusion was 7.5 s in the first two epochs and 10.0 s in the last seven, so the run missed its limits and cannot say whether it would have met them alone.

## Diverged nodes subscribed to every subnet
In `full-network-failures.yaml`, coot's CPU time rose from 170 to 550 ms a slot, ten slots after its nodes had diverged, and 50 joiners then took 17.6 s. Its memory had risen to its soft limit, so we blamed the garbage collector. The heap profile said otherwise. Every signer tries another coot node in each slot, and after ten slots it had used up those of its own subnet. Each attachment then subscribed a diverged node to another subnet's votes. A network of 60 nodes has two subnets and cannot show that. With the exception in GOSSIP-3, diverged coot nodes cost the same as the others, and the joiners took 14.3 s. That is still above the limit of 12 s, on a machine that was slower and also ran the 120-node network.

## The slowest 1% in a backlog
In the 4x burst, saturated proposers underfilled blocks (627 to 5,000 transfers of 8,000), and the backlog of about three blocks lasted 45 slots. The median wait was about 20 s and the longest 210 s. Round-robin among members, and then among a member's senders, gives the whole backlog to the busiest accounts of the five large banks. Serving a member's oldest transfers first would cut that tail, but would put a bank's urgent payments behind its own bulk file. We kept round-robin, and did not build the other.

## What failed
- The first run of `full-network-failures.yaml` starved its own runner. Each of the 1,200 processes had its own session, and Linux shares CPU time among sessions, so submissions stopped for tens of seconds. Children now stay in the runner's session at a lower priority. We stopped that run at slot 162, after finality had resumed, because the disk was nearly full.
- The second shared the machine with a 120-node stall and with compilers. It reached 100% CPU at slot 17 and was still there, without finality, when we stopped it at slot 59 ([overload-version-1.md](overload-version-1.md)).

## Three sites
Forty hosts, 80 ms round trips, 0.1% loss, `slots_per_checkpoint: 1`, one run each. The first two rows had 2-core hosts and the last 4-core ones, so the gain is not the code's alone.

| Commit | p99 to finality | CPU ms a slot | Copies of a block |
|---|---|---|---|
| Before the new aggregation timers ([wire-design.md](wire-design.md)) | 16.4 s | about 800 | |
| `d016ca4` | 14.1 s | about 500 | 2.5 to 4.9 |
| `74bd36d` | 13.1 s | 124 to 145 | 1.04 |
