# Bug 650: the search for a key on a hung device delayed other accounts

**Found by** reading the fix of bug 560 (model-labelled), and reproduced in a Go test only. After a restart, a working key waited 10 s behind 15 hung ones.

**Cause.** The search ran in the submission round, which all accounts share.

**Fix.** It runs in a job of its account. These jobs have their own 8 permits, which hold only while searches end. Sharing the devices' permits would make a key file wait for a busy device.

**Test.** `TestHungKeySearchDoesNotDelayOtherAccounts` failed before.

**Cost.** One goroutine for each account that waits for its key. A search can wait 2 s behind hung ones.
