# Bug 678: a damaged block and a backfilling peer kept a node in an exit loop

Found by an independent test of the core (model-labelled).

**How it showed.** After one flipped bit, the only coot or teal node with all history exited 49 times in 50 s.

**Cause.** Damage that a peer's request found was fatal, and the peer asked again after each restart.

**Fix.** The node logs it and answers `unavailable` (NODE-STORE-3). By the code, a syncing peer whose finalized block is that block then logs a false conflict for this server.

## coot

Any read of a damaged block was fatal in coot. For a peer's request it now checks a finalized block before it sends any of it, and on damage logs an error and answers `unavailable`. `TestDamagedFinalizedBlockIsUnavailableToAPeer` fails without the fix, and the script counts no exit. Cost: a served finalized block is read twice.

## teal

Any damage that a peer's request found ended teal. A damaged finalized block now gives `unavailable` and one error an epoch. `TestDamagedFinalizedBlockIsUnavailableToAPeer` failed with the fix taken out. Damage to the database stayed fatal until bug 744. Cost: the node runs on with a gap that it does not repair.
