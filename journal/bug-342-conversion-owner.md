# Bug 342: a query by root took the outbox from its user

Found by an independent test of the bank's stored data (model-labelled). The converted file had uid 0, and the next payment failed.

**Cause.** The conversion renamed a new file over the old one, and copied only the mode.

**Fix.** It copies the owner and the group, and leaves the old file if it cannot.

**Test.** `TestFormat1KeepsItsOwner`, which needs root.

**Cost.** Only the owner or root can convert a file.
