# Bug 661: a member that missed its removal could not read its history

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** Its nodes were down when the removal was finalized. They stayed syncing, and answered 503 for every statement and receipt.

**Cause.** Bug 219's fix lets a syncing node judge tokens only once it has finalized its removal, and no peer gives it that block later.

**Fix.** Refusals by members with over a third of the stake count as the removal (API-AUTH-3).

## heron

- **Cause:** Only a finalized removal exempted the node from API-AUTH-2.
- **Fix:** `syncer/removal.go` counts the members that refuse the node with `unknown_member` (API-AUTH-3).
- **Test:** `TestNodeThatMissedItsMembersRemovalJudgesTokens` fails without the fix.
- **Cost:** Such a node judges tokens by an old state. In the script, heron's feed gives 200.

## coot

coot exempted a node from API-AUTH-2 only if its finalized state had the removal. It now also counts the peers' refusals (API-AUTH-3). The added cases of `TestSyncingNodeJudgesNoToken` fail without the fix; `TestRefusalsByOverAThirdShowTheOwnMembersRemoval` covers the peer port. In the script coot's feed answers 200, and the control passes. Cost: such a node judges tokens on its last state.

## teal

Only the finalized state told teal of its member's removal. It now also counts the stake of the members that refuse it (API-AUTH-3). `TestTokenPassesOnceAThirdOfTheStakeRefusesTheOwnMember` failed with the fix taken out. Cost: such a node judges tokens by an old state.
