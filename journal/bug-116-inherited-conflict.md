# Bug 116: a request without details inherited another request's conflict

Found by an independent test of the bank-side leads (model-labelled). A PUT got 409, and two commands exit status 3, for a UETR whose terms had settled.

**Cause.** All callers got the status of the queued entry, whose details were one caller's.

**Fix.** A caller without details gets the chain's status if its terms were paid. Status queries carry no details. A result that ends unverified is compared again, which gives `uetr_conflict` for a payment with a time limit.

**Test.** `TestConflictOfDetailsConcernsOnlyCallersWithDetails`. The script was run with `--own-nodes 1`, the former default.

**Cost.** None.
