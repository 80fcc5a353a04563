# 1069: a quorum that needs slow members is paced like a lack of CPU time (open)

**Found by** one run on 120 nodes, with a p99 of 9.1 s and an unknown cause.

**How it shows.** In `scenarios/known-bugs/slow-quorum.yaml`, a fifth of the members are lost and another fifth get and send everything 400 or 900 ms late. The p99 was 5.3 and 10.2 s (one run at `8df907d5`). Every slot was filled, and no backup displaced a proposer, so the polls cost nothing there.

**Cause.** With 900 ms, each round takes 1.9 s. SEGMENT-PACE-1 takes whatever the links do not explain of a finalize round for a wait for CPU time, and delays the next segment by twice that. So a slot has two segments, and each needs 3.9 s. Without pacing, a transfer could still wait 1.9 s for its segment: the limit is about 5.8 s.

**Not tried.** A signer sees only that the round was slow. Members that are late because their hosts are full need the pacing, and members behind a slow link do not. Telling them apart needs the spread of the votes' arrival times from the nodes. A cap on the delay would remove the protection against [overload](overload.md).

**Test.** `make test-known-bugs BUG=1069`.
