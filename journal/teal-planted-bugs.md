# teal: planted bugs, and what the shared tests found

Ten one-line bugs were planted one at a time in a copy. Each build ran the vectors, `puddlewick fuzz --kinds transition,fork_choice` with seed 1, and the tests of `state` and `merkle`. The last four are particular to a mutable state.

| Bug | Failing vectors | Fuzz cases run until it stopped on a divergence | Own tests of `state` and `merkle` |
|---|---|---|---|
| A transfer expires in its expiry slot | 1 | 30 | missed |
| A transfer of the whole balance is unfunded | 5 | 30 | missed |
| Two thirds is rounded down | 2 | 40 | missed |
| A quorum ignores the pending set | 5 | 50 | missed |
| Promotion compares `source.slot`, not its boundary | 28 | 30 | missed |
| Rank compares slot before height | 1 | 100 | missed |
| Reverting leaves a convicted validator's stake at zero | 23 | 30 | caught |
| Reverting restores the accounts of operations oldest first | **0** | 230 | missed |
| A truncation does not rehash the last leaf's path | 2 | 40 | caught |
| A reverted registry change keeps the cached roots | 2 | 30 | caught |

The vectors caught nine and the fuzzer all ten. The survivor needs two operations on one account in a block that is then reverted; the undo test now has such a block and catches it, and so do 15 of the rollback vectors that were added for it. teal's own tests build blocks with teal's transition, so they cannot see a wrong rule; that is the vectors' job.

## Real bugs

The transition, fork choice and gossip rules passed every vector and 9,900 fuzz cases on the first run. The real bugs were outside them:

- The conformance suite showed that a peer without a credential could get a block imported. I had relied on a gossipsub score below the graylist threshold, but gossipsub scores only peers to which it has opened a stream. An RPC inspector now removes a stranger's data.
- It also showed that a node with an unestablished `--wss-checkpoint` answered 503 where the API has no such answer. It now reports genesis as finalized.
- A review of the code found crash windows and unbounded work; see [teal-state.md](teal-state.md) and [teal-storage.md](teal-storage.md).

## The simulation

The adapter runs the whole node, with SQLite and its goroutines, in one `testing/synctest` bubble for each process, instead of a separate I/O-free driver. That tests the wiring that a real node has. At first goroutine and map order decided the order of outputs. With the outputs of each call sorted, 15 of 16 seeds gave the same trace twice; in the other, two timers were due at the same instant. A directory copy does not model lost fsyncs.

NODE-MEMORY-1 exempts `block_tree` from the flat-memory check. Its first replacement allowed 512 bytes for each slot since finality, which is too weak when slots are empty. The adapter now records imports at the store and, at every tick, allows 512 bytes for the finalized block and for each distinct imported descendant. Two planted leaks, no deletion of finalized ancestors and an extra entry for every second import, each fail all 8 default seeds; without them these and seed 978 pass. An entry is reported as 384 bytes, so a leak below a third of the allowed entry count passes, and pruned side branches count until finality excludes them.
