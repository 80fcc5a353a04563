# Bug 905: answers were old without saying so

**Found by** reading the manual for wrong results that it admitted (model-labelled).

**How it showed.** `account show` and `GetAccount` returned the balance at any valid proof, however old. An operator's command took the registry unproved from a node that had shown a current proof, so that node could still supply an old one ([bug 512](bug-512-old-registry.md)).

**Fix.** `sdk.CallCurrent` waits for a current proof, and then accepts only an answer whose own proved position has reached it. Without one it returns the answer with its `Freshness` and `ErrNotCurrent`. The CLI records that in one place, which sets exit status 6 for every command that connects to a node. The registry is proved against a finalized header.

Looking for the same mistake found four more: `audit` passed on a ready node's old history, `transfer status ID` and `receipt get ID` took "not found" from one node, `account show --state head` did the same, and `checkpoint export` accepted an old valid anchor.

**Options.**

| Option | Result |
|---|---|
| Only a flag in the answer | A caller that ignores it still has the bug. Rejected for `Pool` methods; `Verifier` methods, which ask one node once, have only the flag |
| Check the node's proof, and then ask it | The node can serve a current proof and an old answer. `TestCurrentProofDoesNotValidateAnOldAnswer` |
| Fail without a current proof | No balance, credential or checkpoint in a stall. Kept only for submitting a governance operation |
| Count a proof of the request's slot as current in version 3 | A node could withhold that slot's later segments |

**Cost.** On version 3 a current answer waits for the next slot's first proof: up to a slot, and half of one on average, where version 2 mostly answered at once. Nothing in a segment shows that it is its slot's last. Plain queries therefore [have a second level](recent-proofs.md). In a stall each query waits three slots first.

**What remains.** With a slow clock, a node that lies can present an old proof as current. The answer's slot and time are still true, and no payment's safety rests on it. A correct node's proof is ahead of such a clock, which is reported. A head state, and the statuses `pending` and `included`, have no proof.

**Tests.** `TestOldAnswersSaySo`, `TestSlowClockGivesNoCurrentAnswer` and `TestFinalizedStateIsProved` each fail with their check removed. `TestAnswersWithoutACurrentProofAreMarked` and `TestNotFoundNeedsACurrentProof` run the commands with and without a stall.
