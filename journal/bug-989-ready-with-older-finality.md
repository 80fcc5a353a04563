# 989: a node became ready with an older finalized block than its peers'

**Found by** the checker, once it compared positions instead of slots, in `scenario generate --seed 1242 --members 4`. It has shown once.

**How it showed.** After a rollback, a coot node replayed slots 16 to 31 for 2 s. At clock slot 33.85 it was ready with its head in slot 31 and segment 3 of slot 30 finalized. Its peers had finalized slot 31's first segment since 31.5, and slot 32 had no block. The head was within two slots, nothing wrong was called final, and the node was current 0.4 s later.

**The probable cause,** not confirmed: the node does not fetch a proof that appears during its pass before it becomes ready. The spec may allow that.

**Open,** and without a test.
