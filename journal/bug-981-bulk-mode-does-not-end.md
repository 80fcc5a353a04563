# 981: a high load did not return to streaming

**Found by** `bin/bench --suites capacity --clients mixed --rate 40000`.

**How it showed.** Four nodes streamed for three slots. One round of 0.85 s was followed by an initial segment of 71,655 transfers, and every later slot had one block. The p99 was 17.5 s, on a contended machine.

**Cause.** A large segment has no child in its slot (SEGMENT-BULK-1). Above 65,536 transfers a slot, the next initial segment was therefore large too.

**Fix.** An initial segment is large only above 196,608 transfers, in all three clients. A slot's backlog then gets children, which shrink while imports outrun the load.

**Test.** `scenarios/segments/large-segments.yaml`: three nodes at 14,000/s, whose signers pause for one slot. On 8 idle cores it failed before, with 5.6 segments a slot and a median of 2.53 s. It now passes, with 15.9 and 0.33 s (one run each). Each client has a unit test of the limit.

**Cost.** Above 32,768 transfers a second, a slot's backlog is still large, and the network stays at one block a slot. That is the mode with the highest capacity.
