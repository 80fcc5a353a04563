# Bug 904: a repeated payment got a false conflict for its expiry

**Found by** a design review (model-labelled).

**How it showed.** A `PUT` with `expiry_slot` 2^63 settled. Its repetition with 2^63 + 1 got 409, "other business details".

**Cause.** The 2^62 slots from 2^63 on carry the tags of business details, and the outbox compared the caller's two values as tags.

**Fix.** A new payment without a digest is refused with such an expiry. A payment that an earlier release accepted must still be repeatable, so an expiry is compared as a tag only if its payment has a digest.

**Tests.** `TestExpiryInTheRangeOfTagsIsRefused` fails without the first change, and `TestSettledPaymentWithAnExpiryInTheRangeOfTagsIsRepeatable` without the second.
