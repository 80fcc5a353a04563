# 1733: teal's heap headroom for a high load also applied to a short stall's drain (partly fixed)

Found by an independent test of memory in a stall (model-labelled). Commits 07c49db1 and d14a7f30 had introduced it ([teal-cpu.md](teal-cpu.md)). 0.4.0 does not have it.

After a stall of 8 or 14 slots with a large backlog, teal's memory rose in the drain.

| Peak anonymous memory in the drain | teal nodes, MiB |
|---|---|
| 0.4.0 | 58 to 83 |
| Before the fix | 95 to 152 |
| With the headroom turned off, one run | 87 and 107 |
| After the fix, one run | 70 and 93 |

The first three rows are the independent test's. The last is `run_stall_memory.py --slot-ms 6000 --before 4 --stall 14 --stall-factor 15 --after 10`, on a shared machine. Every transfer became final, with one state root. The stall of 8 slots was not run again.

**Cause.** The headroom was withheld only with `HasStallBacklog`, which needs finality to be 16 slots later than usual. The full blocks of a shorter stall's drain counted as a healthy high load.

**Fix (3f35c281).** Every stall of NET-PEERS-4 withholds the headroom, also while no block arrives, and so does its drain. The drain is estimated as eight times the stall's length, up to 256 slots, which covers a load of up to 8/9 of the capacity. A high load without a preceding stall keeps the headroom.

**Test.** `TestShortStallIsUnhealthyUntilItsDrainHasEnded` runs a healthy chain, a stall of 8 slots, its drain and the healthy chain again. Without the fix it fails in the stall and in the drain.

**Cost.** For 40 to 256 slots after a stall, teal collects as often as before the headroom existed, even if the backlog is gone sooner. CPU time was not measured again.

**Still open.** One node peaked at 93 MiB, above the limit of 92 and above 0.4.0's 83. The run with the headroom turned off also suggests a second cause, which is not established.
