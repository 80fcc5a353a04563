# Bug 217: a transfer stayed `pending` behind a superseded predecessor

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** An acknowledged transfer stays `pending` although it can never be included.

HOLD-3 follows `previous_hash` only through held transfers. By HOLD-5 a node now also holds the unfinalized predecessors, which costs their disk space. The conformance case `transfers/superseded_predecessor` failed on all three clients before.

## heron

heron now holds the head's unfinalized predecessors of an accepted transfer (HOLD-5). The search stops at the first one that is held. To keep that cheap it trusts the nonce ranges of its log, which is sound only if a logged competitor is never in them, so the log is now indexed whenever the head departs from a queue. `TestIncludedPredecessorsAreHeldWithATransfer` failed without the fix. The script and its control pass. A sender that uses several nodes costs further reads and signature checks.

## coot

coot now reads a transfer's unfinalized predecessors from its blocks, checks their links and signatures, and logs them before it. For each sender it remembers how far the log is complete, so that they are written once; after a restart they may be written once more. `TestPredecessorsAreHeld` failed before. `TestQueueIsTheLongestChain` relied on a submission without its predecessor, and now writes that entry to the log directly. The script and its control pass. Cost: about 48 bytes for each sender with an unfinalized transfer, and that read under the pool's lock when a sender changes nodes.

## teal

teal could follow `previous_hash` only through transfers that it held. It now also holds an accepted transfer's included predecessors. A 4-byte tag for each sender spares the search when the chain is known to be held. Test: `TestIncludedPredecessorsAreHeldWithATransfer`, seen failing with the fix taken out. The scripts and their controls pass. Cost: up to 4 MiB, and a search of the unfinalized blocks when a sender changes node or the node restarts. The first version searched under the ledger's lock, which caused bug 532.
