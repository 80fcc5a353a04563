# Bug 764: a mistyped `--member` counted after its correction

**Found by** an independent test of the bank's side (model-labelled). A gateway started with another member's index before its key was finalized. After the flag was corrected, `transfer status --outbox` still called that member's payment the bank's own, settled one.

**Cause.** Keys of no account passed the check of `--member` (bug 751), so the fix of bug 758 stored the member. A command took every member in the file for the bank's.

**Fix.** In a file with several members, one that a gateway was configured with counts as the sender only if the file has queued one of its payments. Otherwise the command lists the transfer and asks for `--sender`. This also covers existing files.

**Test.** `TestCorrectedMemberHasNoOutgoingPayments` failed before.

**Cost.** Such a file needs `--sender` for the correct member too, until its first payment.

**The rest.** Until the flag was corrected, the file equalled that of the other member's standby gateway, and gave the same answer. Since the [second fix of bug 751](bug-751-member-check-ends-early.md), a mistyped member is never stored. `TestGatewayWithAMistypedMemberStoresAndAnswersNothing` replaces the expected failure, which wrote such a file directly. A file that an earlier release wrote with a mistyped member alone still cannot be told from a standby's.
