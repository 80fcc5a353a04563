# 1401: coot acknowledged a superseded transfer during a backlog

**Found by** an independent test of the nodes and signers (model-labelled).

**How it showed.** A transfer that was `rejected` and final got `pending` when it was submitted again, while its account's backlog exceeded a block.

**Cause.** `findInOverflow` took any entry of the log with a nonce in the range of the queue on disk for a part of that queue. So it also did for a losing branch that was not final.

**Fix.** For a sender that has entries outside its queue, the queue is traced back from its tail by `previous_hash`, and only its transfers count.

**Test.** `TestTransferOfAnotherBranchIsNotPendingInABacklog`, with and without finality, which failed before. The script gets `nonce_conflict`.

**Cost.** Such a sender's resubmission reads all unpassed volumes, and takes 40 bytes for each of its entries. Other senders' path is unchanged. This was not timed.
