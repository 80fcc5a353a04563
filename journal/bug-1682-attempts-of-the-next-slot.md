# 1682: a faulty backup of the next slot could displace this slot's attempts

**Found by** an independent review of polls (model-labelled), by reading, before any release had them.

**Cause.** A signer kept the 64 highest attempts of any slot, and the next slot's are highest. A group could so stop view changes in a slot of which it was no backup.

**Fix.** The limit is for each slot. It costs nothing.

**Test.** `TestKeptAttemptsAreBoundedForEachSlot` failed without it.
