# Bug 206: one flipped bit gave wrong answers or reset a store

Found by an independent test of the stores (model-labelled).

**How it showed.** One flipped bit makes teal's feed skip transfers, serves another slot's proof, or resets its store. It takes coot's finality back without a message.

By NODE-STORE-3, a lost index entry is now damage, and never pruned history or a new store.

## heron

Pebble checksums heron's keys, so the index faults do not apply. The same mistake was in its manifest and closed logs (bug 202). `bit_flip_resets_store.py --case heron-manifest` and its control pass.

## coot

coot created a missing bucket or table, and accepted bbolt's fallback to the previous commit. Each commit now raises a counter in the table, which `chain/watermark` repeats before anything is published. A lower counter, a missing bucket or an empty table beside stored blocks, and a missing block segment that the table refers to, are fatal errors that name the cure. `TestLostChainDataIsRefused` and `TestMissingBlockSegmentIsRefused` failed before. Both coot cases of `bit_flip_resets_store.py` and their control pass. Cost: one more fsync for each commit. The table as a whole still has no checksum; each row has one.
