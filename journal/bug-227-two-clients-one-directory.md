# Bug 227: two clients claimed one directory

Found by an independent test of the operator's procedures (model-labelled).

**How it showed.** Acknowledged transfers lost after two clients start together on one absent `node-data`.

NODE-STORE-1 now names one lock for all clients, taken before anything is read. The conformance case `program/store_lock` failed on all three clients before.

## heron

heron's only lock was Pebble's, taken after it had written `client`. It now takes the shared lock first, and writes `client` by a rename. `TestDirectoryThatAnotherClientHasLockedIsNotClaimed` failed without the lock, and the conformance case `program/store_lock` passes. The script starts only coot and teal.

## coot

coot wrote `client` before it took the lock; the order is now reversed. `TestLockedDirectoryIsNotClaimed` failed before. The script read `client` 0.1 s after the loser's exit, which can now be before the winner has written it. A copy that waits for the file found no mismatch in 100 starts, and its control passes.

## teal

teal wrote `client` before it took the lock. It now locks first. Test: `TestOnlyANewUnlockedDirectoryIsClaimed`, seen failing with the fix taken out. The scripts and their controls pass.
