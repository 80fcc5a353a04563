# Bug 302: heron exited at a query after a prune and a backfill

Found by an independent test of the nodes (model-labelled).

**How it showed.** heron exits at each query for one transfer after a prune and a backfill (orphans' index entries).

## heron

An index entry names its block by slot and offset, and a backfill can reuse both of an orphan's. A root in the entry would change the format and leave existing entries wrong. So a lookup now checks the entry against the block's transfer and result. If they differ it checks the whole block, and skips the entry if the block is intact. `TestIndexEntryOfAnOrphanIsIgnoredAfterPruningAndBackfill` failed with the reported message. Its first version passed without the fix: an orphan that is imported with retention on is pruned with its generation. The script and its control pass. A lookup costs one more read of a byte.
