# Bug 910: two nodes with one key were not reported

**Found by** a test of other chains' public reports (model-labelled), after agave#8752.

**How it showed.** While a copy of a node ran, the original got 0 to 15 gossiped blocks in 15 slots instead of 61 to 89. No log named the key, and `doctor` passed.

| Option | Why not |
|---|---|
| A peer warns when a key alternates between addresses | The warning is in another member's log, and a node that has moved looks the same for a while |
| That peer tells the key's holder | Any faulty member could fail another's `doctor` |
| **The peer only passes on the previous address, and the holder dials it** | Chosen (NET-KEY-1): a handshake with its own key is a proof |

**Tests.** The conformance case `session/duplicate_key`, which includes a false report, and a row of `TestNodeChecks`. On a devnet with a copy of one node of each client, all six logged it and `doctor` failed within 6 s; it passed again 20 slots after the copies stopped.

**What remains.** A copy that also advertises the same address is not detected.
