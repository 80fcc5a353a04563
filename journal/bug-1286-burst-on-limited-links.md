# 1286: after one burst on limited links, the backlog grew without end

Found by an independent test of the system at its limits (model-labelled).

**How it showed.** Four nodes and their signers shared 20 Mbit/s, of which 700 transfers a second needed 13. After one burst of 24,000, the backlog grew to 66,000 in 90 s, with idle CPUs.

**Cause.** Every slot resent the backlog on every forwarding connection, up to a limit that only a new block could lower, and into socket buffers that outlived the slot. Builders answered each late block with a full one, which was late too.

**Fix.** FORWARD-3 (steps 2, 3 and 7) and FORWARD-6, in all three clients. [forwarding-feedback.md](forwarding-feedback.md) has the design and the measurements.

**Test.** The conformance cases `direct/forwarding_repeat`, `segments/forwarding_repeat`, `direct/forwarding_backlog`, `direct/forwarding_slow_reader` and `direct/build_limit` each fail on all three clients without the fix. The script passed three times of three, with a last backlog of 2,419, 9,866 and 394.

**Cost.** A transfer that a receiver has dropped, without a reorg or a view change that its sender sees, is sent there again after two slots instead of one. After a late block and two slots without a block ([1720](bug-1720-empty-slots-reset-forwarding.md)), a backlog restarts from 256 transfers a holder, and doubles with each block or segment. One late block lowers a builder's limit, at most to a sixteenth of the block limit or 1,024; four early ones restore it. A faulty proposer can cause that too.

**What remains.** The burst's first blocks are still full, so finality paused for about 15 s in two of those runs. Nodes of 0.4.0 keep their behaviour: with two of the four, the backlog still grew (one run). Nothing refuses at admission.
