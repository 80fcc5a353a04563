# heron: copy-on-write pages

**Problem.** A block of 2,000 transfers changes about 3,000 of 100,000 accounts, spread evenly because recipients are. The root must cost in proportion to that, several states must fit in 80 MiB, and a state must be served in chunks of 4,096 records.

An account's root takes 6 hashes, so what matters is how many unchanged accounts are hashed again. These options were computed, not built:

| Page | Hashes a block | Copied a block | Memory of one state |
|---|---|---|---|
| 16 records | 270,000 | 2.4 MB | 6.7 MB |
| 8 records | 158,000 | 1.4 MB | 7.0 MB |
| 4 records | 100,000 | 0.7 MB | 7.8 MB |
| **8 records and their roots** | 49,000 | 2.0 MB | 10.3 MB |

The last was chosen first, because CPU is the tighter target. Pages have no pointers, so the garbage collector skips them. Three levels of 8-ary nodes make exactly one chunk, and the list above them is a plain slice of chunk roots, which is also the manifest. Hashing that slice again costs 2,442 hashes a block at 10 million accounts.

**Measured.** 3,000 random edits and a commit took 7.7 ms in `BenchmarkEditAndCommit` (one run), against an estimate of 2.5 ms for the hashes alone. In the profile of an import of 20,000 transfers, applying them is 8%, mostly cache misses on the way to a page, and hashing the state 3.5%.

**The cost, and the present layout.** A block of 10,000 transfers touches two thirds of the pages, so under a backlog each cached state was nearly a full copy, and states were 48 MB of the peak in [heron-memory.md](heron-memory.md). Two thirds of a page did not need copying:

- Transfers never change a key. The keys of 64 records are now one array, which only a rotation or a new account copies.
- Only the next commit needs record roots. Each chunk has one cache of them for all its versions, and an entry is tagged with its page's root. A version that finds another tag hashes the page's 8 records again, so a fork costs time and never a wrong root.

A page is now 256 bytes instead of 768, and a state that shares no page 3.9 MB instead of 10.3, with the same number of hashes on one branch.

**Cache misses.** A node's pages are cold when a block arrives. Reading the accounts of 128 transfers in a loop without dependencies, before applying them, lowered the application from 1.30% to 0.76% of a node's samples, or from 0.21 to 0.15 of the signature checks (12 nodes, one profile each).

**Downloaded and loaded chunks** are compared with a state that the node already has, and share its unchanged pages. Before that, a joiner held the genesis state and the checkpoint in full: 2,440 MiB at 10 million accounts. With it, a joiner at 1 million accounts peaked at 188 MiB of RSS, and the node that served it at 185 (one run); 10 million was not measured again.

**The codec** reads struct declarations by reflection instead of using fastssz's generator, so each type is written once and canonical decoding is one function. fastssz supplies the hasher. Records whose memory is their encoding are never copied on decoding, and are hashed one tree level at a time with gohashtree.
