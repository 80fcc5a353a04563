# 1188: an archive of retired groups proved a payment

Found by an independent test of the archive (model-labelled). `transfer status` and `receipt get` called a payment of a second chain settled.

**Cause.** The ancestry of a retired set's record was checked only if the verifier knew a later set, and a new verifier had read no latest proof.

**Fix.** `VerifyRecord` reads the node's latest proof first, and checks the ancestry itself. So the export, checkpoints and audits have that check too. A receipt whose verification fails is built again from each source.

**Test.** `TestArchiveOfARetiredSetProvesNoTransfer` failed before. The script passes.

**Cost.** One more request for each record; the times are in [the minimum position](minimum-position.md). If every node that is asked is itself from before the set change, only a pin helps, as before.
