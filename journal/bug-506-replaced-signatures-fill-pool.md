# Bug 506: teal counted replaced signatures against its pool

Found by an independent test of the core (model-labelled).

**How it showed.** After two account key rotations under a backlog, a member got `pool_full` with 600 of 1,000 transfers held.
