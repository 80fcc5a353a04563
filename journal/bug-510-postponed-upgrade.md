# Bug 510: a node that missed a postponement stayed `upgrade_required`

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** A node that was down while an upgrade was moved never caught up if its peers had pruned, or if its member's key was rotated.

That state turned off checkpoint sync and the rotation of credentials. FC-UPGRADE-1 now keeps both.

## heron

In `upgrade_required` heron fetched like a ready node. It now runs passes, with checkpoint sync, unverified peers and the rotation of credentials, but no exit. After one verified anchor of a version that it lacks it tries no further checkpoint sync. `TestNodeThatMissedThePostponementOfAnUpgradeSyncsFromACheckpoint` failed without the fix. The script and its control pass. So does `--rotation`, in a copy that adds the new key's signature, which a rotation now needs.

## coot

In `upgrade_required` coot now syncs from a checkpoint of a version that it implements when a peer lacks the blocks, rotates its credentials and keeps unverified peers. `TestCheckpointSyncPassesAPostponedUpgrade` failed before. In the script's case with pruned peers coot becomes ready. So it does with `--rotation`, in a copy of the script that also signs with the new key.

## teal

teal used checkpoint sync, unverified peers and its next credential only while syncing. It now does so in `upgrade_required` too. Test: `TestNodeThatMissedAPostponedUpgradeSyncsFromAPrunedPeer`, seen failing with the fix taken out. The script passes, and so does its rotation case in a copy that adds the new key's signature. The controls were not run.
