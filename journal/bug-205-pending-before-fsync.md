# Bug 205: a status said `pending` before the fsync

Found by an independent test of the stores (model-labelled).

**How it showed.** A status query says `pending` before the fsync, and a crash then loses the transfer.

HOLD-1 spoke only of submissions. It now covers status queries and queues.

## heron

heron queued a transfer before the log's fsync, and answered status and queue queries from the queue. Both now wait for that fsync; it costs nothing if none is outstanding. `TestQueriedTransferSurvivesPowerLoss` failed for both without the fix. With `--client heron` the script passes: the query gets no answer while the fsync hangs. Its control passes.

## coot

coot queued a transfer before its fsync and answered status queries from the queue. A query that would say `pending` now waits for the log's fsync, and so does `accounts/{index}/queue`, which had the same mistake. `TestQueriesReportOnlyDurableTransfers` failed before for both. `pending_before_fsync.py --client coot` passes because the query gets no answer while the fsync hangs; its control passes. Cost: such a query can wait for another request's fsync.

## teal

teal queued a transfer before its fsync, and answered statuses and queue listings from the queue. Both now sync the log before they answer. Test: `TestQueuedTransferIsDurableBeforeItIsReported`, seen failing with the fix taken out. The scripts and their controls pass. Cost: such a query waits for a running fsync.
