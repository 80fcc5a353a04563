# 1284: slow readers used up heron's descriptors

Found by an independent stress test (model-labelled).

**How it showed.** With 1,024 descriptors, about 100 slow readers of a slot's segments ended the node.

**Cause.** A response held one descriptor for each segment, or for each layer of a snapshot, while it wrote. Direct connections were not fitted to the limit.

**Fix.** Blocks, parts and snapshots are open only during a read. The connections of all ports together get 11 sixteenths of the descriptors.

**Test.** `TestResponseHoldsNoFileDuringAWrite` failed before for segments, a part, a state and a chunk. The shares of DIRECT-2 have no test.

**Cost.** An open and a close for each 32 KiB of a block, and a snapshot's footers for each chunk; neither was measured. The download of a whole state is cut off if its snapshot is deleted meanwhile. With 1,024 descriptors a node takes 64 direct connections of its own member and 128 of others.
