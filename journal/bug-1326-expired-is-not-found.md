# 1326: an expired transfer was never found

Found by an independent review of the bank's side (model-labelled). `/v1/matches` said for good that no such transfer was final yet.

**Cause.** The incoming reader stored only what the recipient's feed has.

**Fix.** It reads whole blocks, and now also stores expired transfers above 0. They match as `rejected`.

**Test.** `TestExpiredTransferMatchesAsRejected` failed before. The script passes.

**Cost.** One record for each. A transfer in a block that an earlier version has read stays `not_found`, as does a void, which has no amount.
