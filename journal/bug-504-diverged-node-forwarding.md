# Bug 504: a diverged node never forwarded the transfers of its orphaned head

Found by an independent test of the core (model-labelled).

**How it showed.** 600 acknowledged transfers in an orphaned block never settled while their node was diverged.

By FORWARD-3 it now forwards from the finalized nonce.

## heron

heron's queues always continued the head. While the node is diverged or needs an upgrade they now start at the finalized nonces. Such a queue may begin with signatures of an earlier key, so it is then used neither for proposals nor to skip a verification. `TestDivergedNodeForwardsWhatItsOrphanedHeadIncludes` failed without the fix. The script with `--client heron` and its control pass. Of competing held chains only the longest is sent, up to `--pool-transfers`.

## coot

A halted coot forwarded its queues, which continue its head. It now pages through its log from the finalized nonces, without stale and superseded transfers. `TestHaltedNodeForwardsWhatItsHeadIncludes` failed before. The script with `--client coot` and its control pass. Cost: a halted node reads its log in each slot.

## teal

A diverged teal forwarded only its queues, which start at its head's nonces. Each plan now also takes, in rotation from the log, what the head has passed and finality has not. Rebuilding the queues on the finalized state was rejected: it would drop transfers under a newly rotated key, and could overflow the pool. Test: `TestDivergedNodeForwardsWhatItsHeadIncludes`, seen failing with the fix taken out. The script passes; its control was not run. Cost: a scan of the log in each slot while diverged.
