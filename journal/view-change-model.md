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
