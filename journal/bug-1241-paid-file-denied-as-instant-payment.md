# 1241: a message that was paid as a file was denied as an instant payment

Found by an independent test of payment files (model-labelled).

The same bytes got `ACSC` as a file, and then 409 as an instant payment, at both banks. In the other order the file was `unverified`.

**Cause.** A transfer without an instant claim counted as another payment, and a file was never compared with such a claim.

**Fix.** The first order is `unverified`, and the second `ACSC`. See [the comparison](outbox-decisions.md).

**Test.** `TestInstantPaymentWithoutItsClaimIsNotDenied/paid_as_a_file`, and `TestSettledMessageIsNotDeniedAfterAMappingEdit`.
