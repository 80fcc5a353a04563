# Bug 503: a start with an unset clock marked an empty store as synced

Found by an independent test of the core (model-labelled).

**How it showed.** Empty nodes that had once started with a clock before genesis became ready on the genesis block in an outage, and did not know a settled transfer.

The marker was stored on the local clock's word. Before genesis it is now only in memory (SYNC-ROUND-2). A network whose nodes are all down at genesis therefore needs `--assume-synced`. The conformance case `sync/start_before_genesis` failed on all three clients before.

## heron

heron wrote the synced marker at a start before genesis. It now only assumes it in memory, drops that at a forward clock step, and writes it when it is ready after genesis. `TestStartBeforeGenesisMarksTheStoreOnlyIfTheClockWasRight` failed without the fix. The script and its control pass.

## coot

coot now writes the marker only while ready at or after genesis, and reads the clock before the state, so that a step across the genesis cannot write it. `TestMarkerIsWrittenOnlyIfReadyAfterGenesis` failed before. The script passes with all three clients, and with coot as every node.

## teal

teal wrote the synced marker at any start before genesis. Such a start now counts only in memory, until the clock gains four slots. Test: `TestStartBeforeGenesisCountsAsSyncedOnlyUntilTheClockSteps`, seen failing with the fix taken out. The script passes; its control was not run.
