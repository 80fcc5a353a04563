# Bug 128: `unverified` after a rotation, although every key was there

Found by an independent test of the outbox and the gateway (model-labelled). A new outbox gave exit status 4 for an unchanged message.

**Cause.** Only the stored or the opening key was tried.

**Fix.** The stored, the opening and the head key are tried, and then every key of `sdk.KeyLister`. A wait that ends unverified makes the same comparison.

**Test.** `TestDetailsAreComparedUnderRotatedKeys`.

**Cost.** For such a tag, one account query, and one signature with each key in a process's life. A deleted key still gives `unverified`.

**Alternatives and mistakes.** A listed key may only confirm. With 1,000 keys, 24 bits would match by chance for about 6 of 100,000 payments (computed), and a false conflict invites a second payment.
