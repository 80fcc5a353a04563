# Bug 725: after a long stall, heron's lookups read every released transfer

Found in the logs of a run of `stall-flat-memory.yaml` (model-labelled).

**How it showed.** 20 s after a stall of 6,000 slots had ended, one heron node stopped importing and answering, for the run's last 240 slots. Its imports had become slow seconds after finality resumed.

**Cause.** The end of a stall deletes each of its held transfers, which leaves a tombstone until a compaction. A lookup of a missing id had no upper bound, so it read all tombstones up to the next live key, of any sender. A request makes up to 512 lookups while imports wait. After the deletion of a million transfers in a test store, one lookup took up to 0.7 s. The stopped node left no profile, so it is likely, not proved, that this was what stopped it.

**Fix.** Lookups and the loading of a queue end with their sender. The same lookup takes about 25 µs. The fix has no known cost.

**Test.** `TestSeekInSenderDoesNotVisitTheTombstonesOfOtherSenders` fails with the bound taken out. A first test, which counted file reads, passed without the fix and was dropped. The long scenario was not run again.

**What remains.** A reorg still passes the tombstones once while imports wait. That node's live heap had also jumped to 166 MiB a minute before the stall ended (bug 404). The cause of that is not known; bug 726 may be it.
