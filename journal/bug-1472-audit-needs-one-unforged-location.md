# 1472: an audit fails if each archive has another forged file

**Found by** reasoning about the fix of 1567 (model-labelled). **Open.**

**How it shows.** `audit` exits 1 and names the archives, although each block is intact in one of them. It accepts nothing false.

**Cause.** A repetition prefers one location for the whole replay. A fix must prove each header, body and proposer's signature before the replay gets it, or resume the replay at a block. Neither was tried.

**Test.** `TestAuditCombinesArchivesWithDifferentForgedFiles`, an expected failure.
