# 1107: a member's restarted nodes became ready on each other's status

**Found by** an independent check of clients' records (model-labelled).

**How it showed.** Three nodes restarted together after 2.5 slots, with 40 ms between members. All three clients were ready with less finality than every other node had had two slots earlier.

**Cause.** `certified_head` needed a certificate of the last four slots, which their own stores had, and one peer of any member. Their own site connects first.

| Option | Verdict |
|---|---|
| One ready peer, or one of another member | A single faulty or cut-off peer would still decide |
| Always over a third of the stake | With 40 members and 10 peers, every join would dial the whole network, and wait a slot |
| A finalized block of the clock slot or the one before, and otherwise vouching members | Chosen. That proof alone shows what P4 promises, and a live network always has one |

**Fix.** SYNC-READY-2 has that condition. Slot 0 has no block, so a new network can still start until slot 2. With `--assume-synced`, a recent head still needs no wait.

**Tests.** The vectors `readiness/restarted_site*` and the case `sync/restarted_site`. The conformance suite's chains have only epoch proofs, so their joiners now get vouching peers. The simulator's checker and model follow the new rule. The script passes.

**Cost.** Without such a proof, a node needs a slot and members with over a third of the stake. That is so on protocol version 1, in the first slots of a stall, and after an outage of one or two slots. Those times were not measured. A node that starts in slot 3 or 4 of a new chain with few others now needs them too.

**Still open.** The fix widens assumption A4: a node with a recent certificate but no recent finality proof now depends on its vouchers. The earlier wording did not hold in that case, so restoring it would be false. An independent review (model-labelled) found this.

Each client's fix, tests and figures: [heron](bug-1107-heron-ready-on-own-site.md), [coot](bug-1107-coot-certified-head.md), [teal](bug-1107-teal-certified-head.md).
