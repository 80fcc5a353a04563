# 1730: heron's heap headroom for a high load also applied to a stall's drain

Found by an independent test of memory in a stall (model-labelled). Commit 2a1754c0 had introduced it ([heron-cpu.md](heron-cpu.md)). 0.4.0 does not have it.

Six nodes with 6 s slots took 2,000 transfers a slot, and then up to 420,000 during a partition without a quorum. No answer was wrong, but heron's memory rose in the drain.

| Peak anonymous memory in the drain | The two heron nodes, MiB |
|---|---|
| 0.4.0 | 73 and 70 |
| Before the fix, two runs | 93 and 117, 92 and 122 |
| After, one run | 77 and 71 |

The first two rows are the independent test's. The machine was shared. The script's limit is 92 MiB.

**Cause.** `chooseMemoryLimit` added 3 KiB for each transfer of a recent slot above 4,096, and a drain's slots are full.

**Fix.** The headroom has its own transfer count. Once a slot, the node checks for a stall (NET-PEERS-4), which clears that count even if no block arrives. It stays zero until four slots in a row have had neither a stall nor a bulk segment (SEGMENT-BULK-1). Full slots without a preceding stall keep the headroom.

The pool's backlog (FORWARD-3) was rejected on paper as the signal: a node that holds no transfers imports the same full blocks.

**Test.** `TestLoadHeadroomIsWithheldInStallAndDrain` runs a healthy load, a stall, its drain and the healthy load again. It fails when the headroom follows every slot's count, as it did.

**Cost.** A drain, a catch-up and the four slots after either collect as often as before 2a1754c0. The limit on a healthy network is unchanged, and its CPU time at 7,000 transfers/s was not measured again.

**Limit.** A drain whose slots stay below the block limit and have no large segment counts as a healthy load after four slots.
