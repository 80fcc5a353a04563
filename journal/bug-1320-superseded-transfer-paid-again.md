# 1320: software that followed the signing manual paid twice after `superseded`

Found by an independent review of the bank's side (model-labelled).

A bank's own signer found its node down, and `transfer send` settled the same UETR with the same nonce. The retried bytes got `rejected`, `superseded`, `finalized: true`. The table in `docs/bank/signing.md` said that `rejected` decides the UETR and permits a new one, so 2,500.00 were paid for 1,250.00.

**Cause.** The table confused a transfer's status with a payment's result, and listed only some of the answers of STATUS-1.

**Fix.** It now names each reason that decides a UETR, and has a row for every other answer, including the errors of a submission. The other pages already say that `superseded` concerns one id. No code changed.

**Test.** `TestClientThatFollowsTheSigningManualPaysOnce` has a client that reads its next step from that table. With the old table it paid twice in one case, and found no row in two others.
