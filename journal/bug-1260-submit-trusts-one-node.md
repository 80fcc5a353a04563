# 1260, 1300: `governance submit` called a finalized issue expired

**Found by** independent tests of the operator's tools and of guards (model-labelled).

**How it showed.** The last of three nodes claimed a finalized slot after the expiry. The command said GOV-4, the manual said to draft again, and 50,000.00 EUR became 100,000.00.

**Cause.** The search took an unproved header from the node with the highest claim, and blocks whose bodies it did not check.

**Fix.** It starts from a proved header and a proved state, and reads blocks through the verifier ([the design and its cost](governance-trust.md)).

**Test.** `TestOneFaultyNodeDecidesNoOutcome` crosses five forged chains with both values of `--wait`, the faulty node's position and the true outcome. 48 of its 80 cases failed without the fix. The script passes. `TestRefusedTokenEndsTheWait` now refuses the token after the submission, since headers are read before it too.
