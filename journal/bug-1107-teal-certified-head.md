# 1107: teal became ready on a recent certificate alone

**Found by** an independent check of clients' histories (model-labelled): a member's restarted nodes became ready on each other's status.

**Cause and fix.** The rule was in the specification. `certified_head` now needs a finalized block of the clock slot or the one before (SYNC-READY-2).

**Test.** The readiness vectors failed without the change. On a network of teal nodes the script has no late answer in six attempts.

**Cost.** Seconds from the start of the process to `ready`, with all fixes of this round, for one of 8 nodes of 0.4.0 with 1 s slots and 100,000 accounts, on a shared machine. Old and new alternated, five runs each.

| | 0.4.0 | Now |
|---|---|---|
| Restart after 1.3 s | 0.15 to 0.22 | 0.12 to 0.14 |
| Join with an empty store | 0.28 to 0.51 | 0.23 to 0.52 |

By the rule, not measured: in a slot after one without finality, a restarted node now waits a slot and for vouchers with a third of the stake, where a certificate of the last four slots was enough.
