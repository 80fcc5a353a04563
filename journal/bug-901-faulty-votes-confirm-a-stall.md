# Bug 901: faulty votes confirmed a stall

**Found by** a fault history on 16 nodes (model-labelled).

**How it showed.** In a partition, 75% of the stake finalized a payment. On the other side, two signers restarted without their records. The gateway there answered 404 for the payment, and paid its UETR again from another account.

**Cause.** A stall has no finality proof, so the SDK accepted an own node's report that more than a third of the stake had voted since the request. A third overlaps every quorum, but the overlap can consist of faulty groups, which have no lock. Only two thirds overlap a quorum in a correct group, and a stall has fewer.

**Options.**

| Option | Result |
|---|---|
| Count both validator sets, as tried for [bug 870](bug-870-set-change-confirms-a-stall.md) | Closes one trigger, and not this one |
| Require two thirds | Never holds in a stall |
| Delete the confirmation | Chosen, for every protocol version |

The mechanism had already needed repairs for bugs 640, 686, 687 and 752. Each narrowed a case of a rule that could not be right.

**Fix.** A negative answer needs a current proof, which `decideFreshness` decides from five numbers, without I/O. `certified.go`, `subject.go`, `reached_age_ms` and `voted_slot` are gone. So is the pool-wide counter with which one caller's wait extended every caller's timeout by 16 slots.

The proof's horizon now counts, not only its block. Version 1 therefore has a current proof after an empty checkpoint slot, which used to need an own node. The verifier skips the signature of a source that it has already proved, so it had to remember the horizon with the source: otherwise a node could have raised it unsigned.

**Test.** `TestCheckAbsence/stall` has a ready own node that reaches all of the stake. The same case expected `nil` before. `TestDecideFreshness` covers the function.

**Cost.** In a stall, "not found" is `inconclusive`. On versions 1 and 2 payments wait too; on version 3 the ledger makes sending safe.

**A wrong guess.** The deletion looked local, but most tests of the SDK, the outbox and the CLI had depended on the confirmation, because `sdktest` had no clock and so was always in a stall. Producing blocks on demand would have changed every test's slots. The verifier now takes a `SlotClock`, and the test network's follows its proofs.
