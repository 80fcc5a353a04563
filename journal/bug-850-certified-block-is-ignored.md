# Bug 850: feeds, statements and account queries ignore a certified block

- **Found by** an independent test of the bank's side (model-labelled).
- **Symptom:** a partition began between a block's certificate and its proof. `feed`, `statement` and `/v1/incoming` omitted its payment, and its new account was "unknown".
- **Cause:** `CheckAbsence` left the certified blocks to its callers, and only searches by UETR examined them.
- **Fix:** `CheckAbsence` examines them against `Coverage.Subject`. Without a subject, every certified block is inconclusive. Doing that for all callers would stop a bank in any stall that begins with a certified block.
- **Test:** `TestCheckAbsenceExaminesCertifiedBlocks`.
- **Cost:** such a query fails until finality returns. Operations are matched by kind alone, and any operation or evidence stops `receipt pin` and the governance commands.
- **Limit:** a block without operations or evidence that promotes a pending validator set does not count for governance.
