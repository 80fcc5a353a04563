# 1440: the runbook for conflicting roots could not examine the original chain

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Two members restored old stores and finalized a second chain. The third member's nodes, which had the settled payment, stayed `syncing`. `audit` refused them, and `state diff` got 503.

**Cause.** The side with the lower horizon is never ready (SYNC-RETURN-1 c). `audit` refused a node that is not ready, because its old history once passed as current. With TLS such a node also serves no finalized data (API-AUTH-2).

**Fix.** If no listed node is ready, `audit` replays one of the others, marks the result as outdated and exits 6, so it still never passes. The runbook restarts that node without TLS on loopback, and both commands name those flags when they get the 503.

**Not chosen.** Serving history with TLS: a node that is not ready may lack a token's revocation, and this one lacks every later block for good.

**Test.** `TestAuditReplaysSyncingNodeButDoesNotPass` failed without the fix. It replaces `TestAuditRefusesSyncingNode`, and still requires a status other than 0. The script follows the old runbook, so it was adapted with the new step. All 8 of its commands then give a result, on all three clients.

**Cost.** One restart in the runbook. The audit of a ready node makes the same requests as before.
