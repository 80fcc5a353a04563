# Bug 202: one flipped bit silently lost stored data

Found by an independent test of the stores (model-labelled).

**How it showed.** Acknowledged transfers or history lost silently on heron, after one flipped bit in Pebble's MANIFEST.

NODE-STORE-3 now requires evidence of each fsync apart from the data that it covers.

## heron

Pebble takes a damaged last record of its manifest for a torn write, and deletes the table that it names. heron's fsync counter proved only that the last log was whole. A marker outside `index/` now has the length and checksum of the manifest as of each fsync, and heron checks it before Pebble can delete anything. A store with blocks, states or held transfers but no database is damaged, not new.

The first fix left out the loss of an older, unflushed log, on the wrong guess that two logs coexist only for milliseconds. On a young store they do for a long time, and a test lost 750 held transfers that way. A second marker now lists the closed logs.

`TestDamagedManifestIsRefusedAndDeletesNothing` and `TestLossOfTheOlderOfTwoUnflushedLogsIsReported` failed without the fixes. Both cases of the script pass, with a refusal that names the file, and so do their controls. A store with 400 held transfers went from the release to the new program, back and forth again, with a SIGKILL at each step, and all settled. The format stays 2. The cost is a few fsyncs for each flush and compaction. Damage that a store already has at its first start with the new program is not noticed by these markers.

## coot

coot has no Pebble, but its table had the same mistake: bbolt takes a damaged meta page for a torn write and opens the previous commit. The fix and its tests are those of bug 206, and for held transfers those of bug 203. The script damages heron only.

## teal

teal has no Pebble, but took a missing write-ahead log for an earlier state and a missing database for a new store. The database now counts its commits, and two small files beside it repeat the count after each one. A lower count in the database is fatal. An older test required a lost database to look like an empty store, and was replaced. Test: `TestLostCommitsAreDamage`, seen failing with the fix taken out. The script concerns heron only. Cost: one more synchronous write for each commit (not timed), and database format 4, migrated at the first start.
