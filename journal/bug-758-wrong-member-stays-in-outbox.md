# Bug 758: a mistyped `--member` stayed in the outbox

**Found by** an independent test of the bank's side (model-labelled). A gateway started while its node was down, and exited once it could check `--member`. `transfer status` on its file then called the other member's payment the bank's own, settled one.

**Cause.** The outbox followed the member during the check, and a command takes every member in the file for the bank's.

**Fix.** `Options.CheckMembers` delays following until the check has passed. The members of sending accounts are followed at once.

**Test.** `TestMemberIsStoredOnlyAfterItsCheck` failed before.

**Cost.** None.

**Limits.** A file that already has such a member keeps it. So does that of a gateway whose keys had no account, since those pass the check (bug 751). Since [bug 764](bug-764-unchecked-member-in-outbox.md), it does not count once the flag is corrected. Counting only the members of sending accounts was rejected: a standby gateway's file has none.
