# Fault campaigns

## Problem
A scenario tests the faults that its author thought of, on a machine of unknown speed. We needed to know which instrument finds what, and how to read a failure that only a timing expectation reports.

## What each instrument found

| Instrument | Size | Found |
|---|---|---|
| Generated scenarios | Seeds 400 to 503 at `3c246fd`, and 600 to 699 at `9c9068a` | Nothing |
| Simulation | Thousands of seeds for each client; the last 2,000 each, at `4127aaf`, passed | One violation of P4, in teal's seed 71215: a node that was paused in the middle of a sync round became ready on answers from before the pause. The spec allowed it, and all three clients had it. SYNC-ROUND-4, a conformance case and a fix in each client followed |
| Three hosts with power loss, slow disks, 5% packet loss and a one-way partition, without resubmission; a replaced machine | 99,465 transfers each, at `3c246fd` | Nothing in the last runs |
| The hour's stall | 120 nodes | coot's peak memory was 1.28 times its healthy peak, against a limit of 1.25. A fix passed the short stall (1.15), and we took that for enough; the next full hour gave 1.35. The peak came after the stall, while full blocks drained the backlog, and not during it ([coot-store.md](coot-store.md)) |
| 60 nodes with 1 s slots on too few cores | | An overload that sustains itself ([overload.md](overload.md)) |

The lesson of the second row: three independent authors do not outvote a gap in the spec.

## Failures of timing alone
Sixty nodes with 1 s slots and their runner need about eight cores. On 8-core Zen 4 machines with no idle time, or with CPU time stolen by the host, `lockstep` (both checkpoint lengths), `stalls` and `dishonest` (per slot), `heron-killed` (98.5% of slots with a block) and `heron-ready-first` (97.5%) missed timing expectations at `3c246fd`. `lockstep` and `stalls` missed them again at `692c220`, when five networks shared 32 cores. `lost-disks` passed on eight cores and failed on five or six. P1 to P5 held in each of these runs.

Our first reading was "the machine is too small, so the result says nothing". That was half right. A network that is short of CPU may be late, but it should recover when the spike ends, and it did not. We changed no scenario's limits.

At `9c9068a`, with two networks at a time on 30 cores, all six of those runs passed unchanged: `lockstep` had 99.4% and 100% of its blocks, and the two heron scenarios 100%. That shows what they need. It does not fix the overload.
