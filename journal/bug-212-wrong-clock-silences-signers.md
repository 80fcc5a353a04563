# Bug 212: a wrong clock at a restart silenced signers for its whole offset

Found by an independent test of consensus (model-labelled).

**How it showed.** Finality stops for the whole offset after 40% of the stake restarts with a wrong clock, and there is no remedy.

**Cause.** Members with the same wrong clock confirmed it for each other, and nothing lowers a signer's record.

**Fix.** Nodes report the stake whose clocks agree with theirs (frame 45). A signer sets its fence or proposes only once a block of the last 16 slots, or three fifths of the stake, has confirmed its clock (SIGNER-CLOCK-2). The confirmation lasts until the clock steps, so a running minority keeps making blocks. Letting a record go back was rejected: the safety argument needs ascending votes.

**Test.** `TestMinorityWithWrongClockMovesNoWatermark` failed before. In the script finality now resumes in 4 slots.

**Wrong guess.** The first rule counted a member's whole stake if any one of its nodes agreed. An independent test of the fix (model-labelled) showed that one site has nodes of most members, so a member now counts by the share of its live nodes that agree. The share was first two thirds (bug 536). The bug remains if that site hears no other node ([bug 528](bug-528-lone-site-with-wrong-clock.md)), or if its clocks drift ([bug 549](bug-549-drifting-site.md)).

**Cost.** After everything has stopped for over 16 slots, unfinalized blocks resume only with three fifths of the stake, and a new signer needs new nodes to resume at all. A shared error below 16 slots still delays finality by about that error.

## heron

heron sends `NodeClock` before each `NodeStatus`, with a clock stake computed from the same clock reading, and dials further members when a signer may need it. The first version counted a member in full for one current node. `TestMemberWhoseClocksDisagreeCountsInPartTowardTheClockStake` failed with that. `site_clock_silences_signers.py --running` passes. The cost is one small frame for each status.

## coot

coot now sends `NodeClock` before each `NodeStatus`, measures the clock stake against the same reading of its clock, and samples every member when its head is 16 slots old and it has a signer. `wrong_clock_silences_signers.py --client coot` and its control pass. `TestClockStakeCountsOnlyTheNodesThatAgree` failed on the first version, which counted a whole member for one node.

## teal

The cause is in the signer. teal's part is to send `NodeClock` before each status, with the clock stake measured against the same reading, taken after any fsync. Test: `TestClockStakeCountsTheShareOfAMembersCurrentNodes`, seen failing with the fix taken out. The script passed before the clock stake was weighted by nodes; its control was not run.
