# Bug 981: a high load does not return to streaming (open)

**Found by** `bin/bench --suites capacity --clients mixed --rate 40000`.

**How it shows.** Four nodes streamed for three slots. One round of 0.85 s was followed by an initial segment of 71,655 transfers, and every later slot had one block. The p99 was 17.5 s, on a contended machine.

**Cause.** A large segment has no child in its slot (SEGMENT-BULK-1). Above 65,536 transfers a slot, the next initial segment is therefore large too.

**Fix.** None was built; see [overload.md](overload.md#40000s-on-four-cores).

**Test.** `make test-known-bugs BUG=981`: three nodes at 14,000/s, whose signers pause for one slot. In one run on 8 cores, the four slots before the pause had 16 segments each, and all ten after it had one.
