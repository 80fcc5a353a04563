# 1001: split votes cost the rest of a slot

**Found by** losing a site of 600 nodes in three sites, in 2 of 15 losses; see [the runs](three-sites-without-tracing.md). An independent review of the design (model-labelled) wrote its script.

**How it showed.** A lost proposer's last segment reached a few survivors, or a backup's large segment imported so slowly that the next backup took its turn. A signer votes for one branch in a slot (P3), and without 30% of the stake a quorum needs 95% of the survivors. So neither branch got a certificate until the next slot. The minute's p99 was 6.8 and 9.6 s. Every result was right.

**Cause.** A backup signed on a timer, without knowing how the others had voted.

**Tried first.** Turns for the backups, and a status for a segment that gets no certificate ([failover.md](failover.md)).

**Fix.** A backup [polls the signers](polls.md), and every holder gossips an uncertified segment.

**Tests.** `TestSegmentThatArrivesAroundTheTimeout` and `TestLateCertificateOfThePreviousSlotAgainstAViewChange` used to leave out the splits that lost their slot, and now require every one to be final in 3 s. `TestCutPushIsCompletedAfterALoss` and `TestRandomDelaysNeverSplitTheVotes` are new. The script's pause fell from 5.7 to 0.83 s. It resumes the proposer when the backup signs, which is now after the promises, so we also resumed it after 540 to 790 ms, around the poll: 0.75 to 0.95 s in six trials.

**Cost.** A view change waits for a poll, about 110 ms between sites, but starts 560 ms earlier. A faulty backup, and mixed releases, can cost a slot that they did not before ([polls.md](polls.md#what-it-costs)).
