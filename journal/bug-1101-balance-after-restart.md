# 1101: a balance lacked a payment that the gateway called settled

Found by an independent test of clients' records (model-labelled). Another test found it too, as 1122. It took a restart and a lagging node.

**Cause.** The balance's lower bound was the last block that this process had read, which starts at zero.

**Fix.** The store tracks the highest position of any record or read mark, also of other processes. `SumQueued` adds it to [the minimum position](minimum-position.md), and the tracker reads through `CallAt`.

**Test.** `TestStaleNodeChangesNoAnswer` failed before, with balances from before the stored position. The script passes.

**Cost.** The balances are 503 until a node has reached the file's position.
