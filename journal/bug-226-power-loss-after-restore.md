# Bug 226: a power loss after a restore lost the store

Found by an independent test of the operator's procedures (model-labelled).

**How it showed.** Acknowledged transfers and the store lost on every client, in a power loss soon after the runbook's restore.

NODE-STORE-1 now has every file and directory fsynced at start-up.

## heron

heron fsynced only what it wrote. It now fsyncs every file and directory of the store, and the parent, before it opens the database. `TestRestoredStoreSurvivesPowerLoss` failed without that. The script and its control pass, and all 200 acknowledged transfers settle. Each start costs one fsync for each file, of which there is one for every 32 slots of history; that was not measured on a large store.

## coot

coot fsynced only what it wrote. After taking the lock it now fsyncs every file and directory of the store, and the parent. `TestRestoredFilesAreSyncedAtOpen` asks the file system whether a copied file has disk space yet; it failed before, and skips on a file system without delayed allocation. The script and its control pass. Cost: one fsync for each file at start-up.

## teal

teal took the files that it found for durable. It now fsyncs them all after taking the lock, and checkpoints SQLite's log, which writes again what a failed fsync may have left in the page cache. A state file whose fsync fails is deleted if an older one exists. Test: `TestStartSyncsEveryFileAndDirectory`, seen failing with the fix taken out. The scripts and their controls pass. Cost: an fsync for each file at each start.
