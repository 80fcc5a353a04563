# Bug 596: `keys encrypt` by root gave the key file to root

**Found by** an independent reading of the bank tools (model-labelled), and then reproduced. The file has mode 0600, so its former owner could no longer read it.

**Cause.** The atomic replacement is a new file.

**Fix.** It gets the owner and the group of the old one, with the function that the outbox's conversion uses.

**Test.** `TestEncryptedKeyKeepsItsOwner`, which needs root.

**Cost.** None.
