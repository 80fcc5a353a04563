# Bug 219: a node with an old store judged tokens on it

Found by an independent test of the nodes (model-labelled).

**How it showed.** A node with an old or empty store serves revoked tokens, and refuses valid ones as permanent.

By API-AUTH-2 a TLS node that is not ready now answers 503, except for its own status and metrics. The cost is that it serves no finalized history meanwhile. The first rule forgot `/metrics`, which the alerts need. The conformance case `api/tokens_while_syncing` failed on all three clients before.

## heron

heron checked tokens on its head state in every sync state. It now follows API-AUTH-2. `TestSyncingNodeJudgesNoToken` failed without the fix. `syncing_node_accepts_revoked_token.py` and its control pass; heron answers 503 to all four tokens while syncing. With TLS, a node that is not ready no longer serves finalized history.

## coot

coot judged tokens on any head state. A node that is not ready now answers by API-AUTH-2, and reads its state before it checks the token. `TestSyncingNodeJudgesNoToken` failed before with both a wrong 200 and a wrong 401. `syncing_node_accepts_revoked_token.py` and its control pass. Cost: with TLS, a node that is not ready serves no history and ends its event streams.

## teal

teal judged tokens on its head state, however old. While it is not ready it now answers 503, except for diagnostic paths and faults that need no state. Test: `TestSyncingNodeDoesNotJudgeTokens`, seen failing with the fix taken out. The scripts and their controls pass. Cost: with TLS, a syncing node serves no history.
