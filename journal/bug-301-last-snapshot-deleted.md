# Bug 301: teal deleted its last usable snapshot

Found by an independent test of the nodes (model-labelled).

**How it showed.** teal deletes its last usable snapshot, and cannot start after a crash.
