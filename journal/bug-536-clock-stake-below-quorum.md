# Bug 536: one node with a wrong clock kept a returning quorum from signing

Found by an independent test of the readiness fixes (model-labelled).

**How it showed.** After an outage of 20 slots, 75% of the stake signed nothing while one of its nine nodes was ten minutes ahead.

**Cause.** The second fix of bug 212 counts a member in part, and rounds down, so a quorum's clock stake could be below two thirds.

**Fix.** Three fifths confirm the clock.

**Test.** `TestThreeFifthsConfirmClockAfterLongOutage` failed before. Both cases of the script pass, and so does bug 212's with a site.

**Cost.** A wrong clock that 60% to 66% of the stake share now silences their signers. In return, 60% make blocks after a long outage. A bare quorum with more wrong nodes still waited.

**Second fix.** In version 3 [the signers' clocks count](signer-clocks.md), not the nodes'. `TestMajorityOfSignersProposesAfterLongOutage` replaces the expected failure. With three of four members back after 22 slots, and two of their nine nodes ten minutes ahead, finality resumed within 10 slots of the restart; with the earlier signer it had not after 40 (one run each).
