# Bug 764: a mistyped `--member` counted after its correction (partly open)

**Found by** an independent test of the bank's side (model-labelled). A gateway started with another member's index before its key was finalized. After the flag was corrected, `transfer status --outbox` still called that member's payment the bank's own, settled one.

**Cause.** Keys of no account pass the check of `--member` (bug 751), so the fix of bug 758 stored the member. A command took every member in the file for the bank's.

**Fix.** In a file with several members, one that a gateway was configured with counts as the sender only if the file has queued one of its payments. Otherwise the command lists the transfer and asks for `--sender`. This also covers existing files.

**Test.** `TestCorrectedMemberHasNoOutgoingPayments` failed before.

**Cost.** Such a file needs `--sender` for the correct member too, until its first payment.

**What remains.** Until the flag is corrected, the file equals that of the other member's standby gateway, and gives the same answer. `TestUncorrectedMemberHasNoOutgoingPayments` is the expected failure. The mistyped member also counts if the gateway stopped before it read any block for incoming payments. Storing the result of the check would need a new file format.
