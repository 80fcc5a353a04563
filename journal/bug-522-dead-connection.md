# Bug 522: one dead connection withholds all results for 30 s

**Found by** an independent test of the bank's programs (model-labelled), which dropped the data of one block download while three nodes were healthy.

**Cause.** The pool probes a slow node over another connection, which worked. Only the request's timeout ended the download, and every other reader waited for it.

**Fix.** A pool's GET that gets no byte for 2 s is repeated on a new connection. The first attempt goes on, and its next byte cancels the second. A shorter timeout would have failed every answer that a busy node needs long to compute. A POST is not repeated: submissions have their own timeout of two slots.

**Tests.** `TestPoolRepeatsARequestWhoseConnectionIsSilent`, which failed before.

**Cost.** A node that needs more than 2 s to start an answer gets the request twice.
