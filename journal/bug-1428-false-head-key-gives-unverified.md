# 1428: after a key rotation, one node made a paid message unverified

**Found by** an independent test of the bank's side (model-labelled). One node reported the old key at its head. The gateway that had not used the new key yet said `unverified`, with both keys in its directory.

**Cause.** The unproved head key decided which files had been read, and the last search covered only those.

**Fix.** That of [1425](bug-1425-added-key-is-not-read.md): the last search covers every file. The head key is now only a hint that saves that search.

**Test.** `TestFalseHeadKeyCannotHideAnAddedKey` failed without the fix.

**Cost.** As for 1425.
