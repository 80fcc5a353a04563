# Bug 766: a dry run called the payment of a certified block new

**Found by** an independent test of the bank's side (model-labelled), by reading, and reproduced in a test. In a stall, that block may be final on the other side of a partition.

**Cause.** Lookups and the check before a submission read the certified blocks. The dry run did not.

**Fix.** It is `inconclusive` if such a block has the UETR from an account of the sender's member.

**Test.** `TestDryRunDoesNotCallTheUETROfACertifiedBlockNew` failed before.

**Cost.** Such a dry run has no result until finality returns.
