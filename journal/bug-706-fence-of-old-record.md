# Bug 706: the fence of an old record could be too low

Found by an independent review of the changed promises (model-labelled), by reading.

**How it showed.** A signer with an old record voted twice for one slot, in a test of its core and on real programs. Its clock and its nodes' were slow, and a link delayed the peers' statuses by as much, so every status seemed timely.

**Cause.** The fence came from clocks, and a one-way message cannot tell a delay from a slow clock. Each earlier fix allowed for a fixed delay of 4 slots, which a longer one exceeds.

**Fix.** The signer waits without a timeout (SIGNER-FENCE-1). After `Attach` its node asks each peer for `time`: the later of that peer's clock and its highest block's slot (REQ-TIME-1). The node sends `PeersAnswered` once its own clock has reached the answers of members with over a third of the stake (SERVE-12). spec/proofs.md, "Lost records", has the argument and the remaining assumption.

## Options

| Option | Result |
|---|---|
| The margin of a missing record at every start | Four more slots in each recovery, and still a fixed delay |
| The file's change time | It shows a copy, but not a restored disk image |
| One node's round trip | Real programs signed twice through a node whose only peer was at its own site |
| Round trips with all live peers, for at most 4 slots | Released. A delay of 8 slots signs twice, and one hung peer costs the 4 slots |
| Round trips with over a third of the stake, without a time | The first plan. A faulty member can set the sampled median, so fresh statuses do not make `peer_slot` right. 1,220 of the model's fences sign twice |
| Answers with only a clock | A slow site with over a third of the stake confirms itself, although it has the signed block: 1,310 |
| Two thirds of the stake | `stale-nodes.yaml` restarts with 40% and must make blocks. The wait is late or endless in 9,156 of 91,008 runs |
| Advancing a kept answer as time passes | A slow clock never reaches it: 14,344 runs |

## What the model check added

`spec/model` confirmed the design, and each of 16 mutations fails. It corrected the statement of the assumption in two ways.

- "The clocks are slow" was too narrow. What matters is a clock's distance from the signed slot. A site that was 4 slots fast, and is restored from a snapshot with a right clock, can sign twice although no clock is slow: its peers never imported that future block. A missing record is covered there by the margin of 6 slots, but an old one is not.
- The own member always counts, so its stake is part of the bound. With four equal members, the own one and one faulty one exceed a third.

The old model excluded delays above 4 slots by assumption, so it could not find this bug. The new one also requires double signatures *outside* its assumption, and checks that the wait ends.

## Tests

- `TestFenceCoversALinkDelayOfEightSlots` votes twice when the timeout of 4 slots is put back. Each client's `fence_test.go` tests its side of SERVE-12.
- The wait hid the margin of a missing record from its test: deleting that margin failed nothing. Nor did anything test the 4 slots for nodes of earlier releases. `internal/signer/core/fence_test.go` now covers both.
- `finality/hung-peer-at-signer-start.yaml` stops one of four members with SIGSTOP and restarts every other signer from an old record in the next slot. All 9 slots from the fifth after the restart were finalized, in one run.
- `finality/stale-nodes.yaml` still passes: the 40% made 10 blocks after their restart, and finality resumed within 2.8 slots.

**Cost.** A restart waits one round trip, plus the time by which its nodes' clocks are slow. A signer that reaches at most a third of the stake signs nothing until it reaches more.
