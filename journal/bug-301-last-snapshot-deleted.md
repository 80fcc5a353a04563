# Bug 301: teal deleted its last usable snapshot

Found by an independent test of the nodes (model-labelled).

**How it showed.** teal deletes its last usable snapshot, and cannot start after a crash.

## teal

teal kept its two newest checkpoint states, also if finality had not committed them. It now counts only those that the committed horizon covers. Test: `TestUncommittedCheckpointsDoNotDisplaceTheLastUsableOne`, seen failing with the fix taken out. The scripts and their controls pass.
