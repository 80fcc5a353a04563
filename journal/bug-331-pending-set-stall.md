# Bug 331: a stall that the pending set causes raised no critical alert

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A set change added a group with a third of the new set. Before its signer started, one of nine other signers stopped. 34 slots into the stall only warnings fired, and nothing named the new member.

**Cause.** The nodes count absent groups only in the active set (GRID-ABSENT-1), while a certificate also needs two thirds of the pending set. `FinalityStalled` lacked the test of the last certificate's age that `doctor` and the log have.

**Fix.** `FinalityStalled` fires when each of the member's healthy signers has voted for a block whose latest certificate is over 16 slots old. A signer's `lock_slot` gives that slot, whereas the nodes export only its epoch. The finalized block's age would not do: it reaches 33 slots under epoch finality alone. In a stall, `doctor` names the members whose groups the pending set adds.

**Test.** The last case of `deploy/prometheus/alerts_test.yaml` and a case of `TestNodeChecks` failed before the fix. The finder's script passes, with `FinalityStalled` firing.

The nodes now list the absent groups of both sets, and give the stakes of the weaker. The dashboard's stake tables still show only the active set.

**Cost.** None. Until it fires after 72 slots, a member without a signer gets no critical alert.

## heron

- **Cause:** Participation read only the active set.
- **Fix:** Absent groups come from the whole committee, a group counts only in observations whose committee has it, and the stakes are the weaker set's.
- **Test:** `TestParticipationReportsTheWeakerSet` fails without the fix.
- **Cost:** None measured.

## coot

coot listed only the absent groups of `active`. An observation now records its whole committee, and the API, the log and the metric use the weaker set. `TestPendingGroupIsAbsentAfterTwoObservationsOfItsCommittee` fails without the fix. The script and `grid/absent_pending_group` pass. Cost: none known.

## teal

teal listed only the active set. An observation now has its committee, the absent groups of both sets are listed, and the stakes are the weaker set's. `TestAbsenceCoversThePendingSetAndReportsTheWeakerSet` failed with the fix taken out. No cost.

## Across the clients

The conformance case `grid/absent_pending_group` failed on all three clients before, with no absent group, and passes now. In the finder's script `MarginLow` and `FinalityStalled` fire with `absent_members` "birch, dogwood", and the log and `doctor` name both, at 59.3% of the stake. The expected failure is deleted.
