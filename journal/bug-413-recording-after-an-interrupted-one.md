# Bug 413: a recording of three site losses failed the checker

**Found by** the checker, in [a measurement](version-2-measurements.md). A review of the journal (model-labelled) noticed that the run was never repeated.

**How it showed.** One transfer got `nonce_conflict` in the recording's first second.

**Cause.** The load generator starts each account at the head's nonce. The previous recording had been killed with a transfer pending, so that nonce was taken. The nodes' answer was right.

**Fix.** `load` and `scenario record` first wait until no node has a pending transfer. On an idle network that costs one request to each node.

**Test.** `TestPendingTransfersConflictOnlyWithoutTheWait`.

**The cause, on real nodes.** We killed a recording and started another at once. Our first control, with the standard load and no wait, passed: a block had probably taken the pending transfers first. With a backlog (3 nodes, 700 transfers/s against blocks for 250/s), the recording without the wait got `nonce_conflict` and failed the checker. With the wait, all 804 transfers settled.

**The recording, repeated.** One run, directly after a killed recording, with the load and the losses of `separate-machines/lost-site-in-burst.yaml` three times in 180 slots. It had 30 nodes of 10 members on one busy machine, instead of 600 in three sites. A loss was SIGSTOP for the nodes and signers of three members for 24 slots, so unlike a site whose packets are dropped, they made no blocks of their own. Every check passed, and all 630,050 transfers settled. The bursts' p99 to finality was 13.7, 12.5 and 19.3 s, against a limit of 20.
