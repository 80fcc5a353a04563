# 1308: ignored routes displaced heron's blocks

Found by an independent test of the guards (model-labelled).

**How it showed.** One member's distinct routes of slot 0 added 183 MiB, and heron dropped copies of correct blocks.

**Cause.** The quota counted only bytes, so one member filled the shared queue of 1,024. Ignored messages cost nothing and stayed in the seen cache.

**Fix.** A member has at most 1,024 unvalidated messages in a queue of 32,768, and none after 1,024 ignored ones in a slot.

**Test.** `hostile/gossip_ignored_messages` failed before. `TestQuotaCountsUnvalidatedAndIgnoredMessages` tests the new counts.

**Cost.** The queue takes 256 KiB. One faulty node can silence its own member's gossip at a peer for the rest of a slot.
