# Bug 326: damage was neither repaired nor reported

Found by an independent test of the stores (model-labelled).

**How it showed.** A damaged block (heron, teal) or snapshot (coot) is never repaired or reported.

NODE-STORE-3 now covers damage that a request finds.

## heron

heron only logged a damaged block, and exited if a status query met it. An exit's only cure would also drop the held transfers, so heron now repairs: each failed read lists the block, and the node asks one peer for it in each slot. It appends the copy, because another block may have the old range of a cut segment. Until then the block gives 500, its transfers `history_unavailable`, and the log an error; that lasts if no peer has the block. A snapshot that a request finds damaged is now deleted, and written again if an older one remains.

`TestDamagedFinalizedBlockIsFetchedAgain` and `TestSnapshotThatARequestFindsDamagedIsWrittenAgain` failed without the fixes. With `--client heron` the script passes, with 500 at the first request and 200 at the next, and so does its control.

## coot

coot aborted each download of a damaged snapshot and kept the file. It now deletes the file, saves its finalized state in its place, and exits with an error that says to start again. Rebuilding the older state was rejected, since it can need a replay from genesis under the chain's lock. `TestDamagedSnapshotIsReportedWhenServed` failed before. `coot_damaged_snapshot.py` and its control pass. Cost: a restart, after which the older checkpoint's state gives 404 until the next epoch.
