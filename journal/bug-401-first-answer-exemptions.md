# Bug 401: the checker's exemptions from P4 were too wide

**Found by** a review of the journal (model-labelled): generated scenario 7204 failed P4, and the checker then got an exemption ([history-checker.md](history-checker.md)). A clock step had another. Reading the code showed a third, which docs/promises.md did not state.

| Exemption | Unavoidable part | Now checked |
|---|---|---|
| Blocks after empty slots, for three injected delays | A node cannot know of a block before a status announces it, and it must resume after an outage without one (spec/proofs.md, "A whole network resumes") | Once the statuses arrive, SYNC-READY-2 makes it wait for the fetch. So nothing is excused if most peers had a better head one delay and a quarter of a slot earlier |
| One head answer of a syncing node at a clock step | A probe is several requests, and the node can become ready and return to syncing between them | That answer is compared with the peers' head and finalized slot, like any first answer |
| Every first answer during a clock skew of any size or direction, and for four slots after it | A node whose clock is behind cannot import later blocks (assumption A4) | A clock that is ahead excuses nothing. One that is behind moves the comparison back by its offset |

**Tests.** `TestAnswerDuringAClockStepIsAFirstAnswer`, and four new rows of `TestFirstHeadMayLackOnlyBlocksThatADelayWithholds`, failed before.

**Runs.** In a 10-node scenario with restarts under skews from -1 h to +1 h, P4 was "not exercised" before; the same recording now exercises and passes it. Three new recordings of scenario 7204 pass the narrower check.

**Cost.** None at run time.

**What remains, and why no rule ends it.** After an outage, the first proposer must be ready with an old head, or no block is ever made. Any other node that sees the same statuses at that moment must decide alike, and cannot know of a block that is still in transit. So it can be ready without a block that is less than two slots old, and its head is then as many slots behind as the outage had empty ones. Serving signers before head queries would only move the same answer from the API to the votes.

Backing ([bug 207](bug-207-ready-on-congested-link.md)) narrows the case to the seconds in which the signers return: before, a node could become ready at any time of the outage.

**Test of the open case.** `make test-known-bugs BUG=401` is an expected failure. After a 10 s outage of the signers, twelve nodes restart in turn on links delayed by 1.2 s. It depends on timing, so one unexpected pass does not prove a fix.
