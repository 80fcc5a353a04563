# Checking the view changes

**Problem.** The model had two of the four views, and its check for halts used only initial segments. Nothing showed that a backup *can* continue from every state, and the signer's tests had one signer, so none had two that disagree.

**Options.** A search over the real `Core` would copy its whole state and sign with BLS at each step. A new model with explicit timers would be outdated by each change of a timeout. The existing trees already have every proposal and every vote that any timer allows, so we added only what was missing: faults in the first slot of the recovery, and a limit in slots (`spec/model/failover.go`). Seven real signers on one simulated clock cover the timers (`internal/signer/core/view_change_test.go`).

**Results.** Safety holds in 166,049 trees of 5 segments with four views. The limits in spec/proofs.md hold in 605,995 recoveries from 3 segments.

| Finding | Outcome |
|---|---|
| A backup needed to have *voted* for the highest certificate's block. One that got a slot's last segment after the deadline for votes made no view change in the whole next slot. The model finds it with one segment | Fixed: its latest vote must only not be later. The old rule is a mutation, and `TestBackupThatMissedTheLastVoteContinues` failed |
| The certificate of the previous slot's last segment reaches three or four of seven signers in time for their lock, and the others after the backup's turn | That slot is lost, and the next is final. The locked signers cannot vote for the view change, and the others cannot vote for a second branch in the slot (P3) |
| The same for a slow proposer's segment that reaches only some signers before the view change | As above |
| One certificate that is 2 s late for every backup raises R, so the timeout is over 4 s and passes the slot's end | The slot's rest is lost. It is the cost of adapting to overload |

## Polls

The last three findings were those of turns, which polls have replaced. The rule as built differs from its design, so it got its own search (`spec/model/polls.go`); the bounds and results are in spec/proofs.md.

**Options.** The trees cannot express a promise, since they have no order of events. A state with frames in flight multiplies by every subset of them. So a state has only each signer's votes, lock, promise and answers, and each attempt's selection, and whatever was sent stays deliverable. Sorting the signers and dropping the answers of an attempt that has selected leave under 100,000 states a case, and about a second for all.

**"No split" was too weak a claim.** A backup that selects a segment for which nobody can vote splits nothing, and still loses the slot. The search therefore runs one more attempt from every state, and requires a certificate for everything that it could select.

| Finding | Outcome |
|---|---|
| An answer's lock was ignored if its vote was for the parent | Fixed: [1680](bug-1680-answer-ignores-the-lock.md) |
| A late vote in the previous slot raised the lock after the answer | Fixed: [1681](bug-1681-late-vote-after-an-answer.md) |
| An answer has no rank, so after two blocks without a certificate it allows a view change that ranks too low | A fourth exception in polls.md. Turns lost that slot too |
| Selecting the highest named view, as Paxos does, splits, since a vote cannot be repeated in a later attempt | A mutation |
| Ordering attempts by round alone is harmless at one position and splits at two | A mutation, and the reason for the search of two positions |
| The refusal of a bypassed segment (POLL-VOTE-1.3) has no mutation | A signer may always lack the certificate, so the claim cannot depend on it |

The first two came from reading the rule while choosing the model's states, and the search confirmed them.

**The simulator** has a new profile, `backups`, for the clients' real relays. A twelfth remainder would have changed every seed's profile, and 12 shares a factor with the three topologies, so it has its own range of seeds. Its delays are at most 50 ms: with the usual 200, an echo, a poll and a view change need most of a slot (computed, not run).

Its first check was wrong twice: it expected a view change after view 3, and one from a group that had already signed in the slot. A third failure was real. A `BuildResponse` names only a position, so a backup took the empty answers to its replaced requests for those to its new one, and asked no further node (1683). It first showed with the model node, and we took it for an artefact of that node, which answers as soon as finality removes a request's parent. Then one of 27 seeds of teal lost a slot in the same way (seed 1,000,000,028). The signer is fixed, and that seed passes.

With polls, the planted defect `ignores pauses` was no longer caught in its eight seeds. The model also leaves the ready state when its peers' statuses are old, which hid the defect unless a node with signers handled its backlog before its timer. That had happened in one seed by chance. The defect now disables both.
