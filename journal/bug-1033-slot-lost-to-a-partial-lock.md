# 1033: a late certificate or a slow proposer costs a slot (partly fixed)

**Found by** [the model check of view changes](view-change-model.md), and listed by an independent review (model-labelled).

**How it showed.** A slot was lost if a certificate, or a slow proposer's segment, reached only some signers before the view change.

**Fix.** [Polls](polls.md): the answers name each signer's vote and lock, and the backup selects only what a quorum allows.

**What remains.** An initial segment needs no poll. If it leaves out a segment on which over a third of the stake has locked, and over a third votes for it, nothing can get a quorum in that slot. [spec/polls.md](../spec/polls.md#why-the-votes-do-not-split) lists the other exceptions. Ending them all needs a revocable round of votes before every segment. A proposer that is slow, but never silent for 1.5 intervals, still keeps its slot.

**Tests.** Those of [1001](bug-1001-split-votes.md). `TestInitialSegmentThatBypassesALockKeepsItsSlot` is the expected failure.
