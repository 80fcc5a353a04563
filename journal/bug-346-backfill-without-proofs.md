# Bug 346: a backfill fetched no finality proofs

Found by an independent test of the operator's procedures (model-labelled).

**How it showed.** After a switch of client, a receipt for a payment 600 slots earlier took 609 requests, not 5.

**Cause.** The backfill fetched only blocks, so every old receipt was linked to the record of the checkpoint sync.

**Fix.** A new request, `record_at`, and a second pass that fetches a record for at least every 64 slots (SYNC-BACKFILL-2). It also repairs a store that 0.2.0 backfilled, if an upgraded peer has the records.

## heron

- **Cause:** The backfill fetched only blocks.
- **Fix:** heron serves `record_at`, and `syncer/recordbackfill.go` implements SYNC-BACKFILL-2 in the backfill's loop.
- **Test:** `TestBackfillFetchesRecordsOnceAPeerServesThem` fails without the fix.
- **Cost:** Each start reads about one record for every 32 slots of history, in the background. In the script, heron's receipt takes 5 requests, against over 600 on clients without the fix.

## coot

coot stored only the records that it adopted. It now serves `record_at`, and fetches records after the block backfill into the existing rows. With fewer than eight peers, it passes a block once all of them have answered. `TestBackfillFetchesRecordsAndPassesAStall` fails without the fix. The script and `join/backfilled_records` pass. Cost: up to one request, signature check and commit for each backfilled block.

## teal

teal stored only the records that it adopted. It now serves `record_at` and backfills records into the existing table. `TestBackfillFetchesARecordNearEachBlock` failed with the fix taken out. Cost: up to one request for each backfilled block, and after each start a background pass with a few lookups for each 32 slots.

## Across the clients

The conformance case `join/backfilled_records` failed on all three clients before, and passes now. Its first peer answers `invalid_request` and must be asked once and not penalized. Its second forges records, and none may be stored. After a restart each slot must have a record within 64 slots, in the API and in `record_at`. The finder's script passes: on each client, a receipt for slot 2 takes 5 requests at about slot 680. The expected failure is deleted.
