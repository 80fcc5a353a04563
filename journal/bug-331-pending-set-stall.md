# Bug 331: a stall that the pending set causes raised no critical alert

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** A set change added a group with a third of the new set. Before its signer started, one of nine other signers stopped. 34 slots into the stall only warnings fired, and nothing named the new member.

**Cause.** The nodes count absent groups only in the active set (GRID-ABSENT-1), while a certificate also needs two thirds of the pending set. `FinalityStalled` lacked the test of the last certificate's age that `doctor` and the log have.

**Fix, in part.** `FinalityStalled` fires when each of the member's healthy signers has voted for a block whose latest certificate is over 16 slots old. A signer's `lock_slot` gives that slot, whereas the nodes export only its epoch. The finalized block's age would not do: it reaches 33 slots under epoch finality alone. In a stall, `doctor` names the members whose groups the pending set adds.

**Test.** The last case of `deploy/prometheus/alerts_test.yaml` and a case of `TestNodeChecks` failed before the fix. The finder's script passes, with `FinalityStalled` firing.

**What remains.** The alerts, the log, the dashboard and the voting share still count only the active set, so `MarginLow` does not fire and `absent_members` omits the new member. That needs all three clients to list the absent groups of both sets. `testPendingSetStall` is the expected failure.

**Cost.** None. Until it fires after 72 slots, a member without a signer gets no critical alert.
