# 1460: a conversion took nodes that were down for pruned ones

Found by an independent reading of the bank's programs (model-labelled).

With `--allow-history-gap`, a file of format 1 that lacked a record was converted without it while the nodes were only unreachable. That UETR could then be paid again.

**Cause.** `checkFullHistory` did not ask whether every node had answered.

**Fix.** It fails as inconclusive unless they have, and leaves the file unchanged.

**Test.** `TestFormat1WithoutARecordIsNotConvertedWhileNodesAreDown`.
