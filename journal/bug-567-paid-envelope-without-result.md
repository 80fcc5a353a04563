# Bug 567: a paid message in an unknown envelope had no result after the upgrade

Found by an independent test of the files' later fixes (model-labelled). The released gateway settled a message within `PaymentOrder`. Repeating it after the upgrade gave status 400.

**Cause.** The fix of bug 519 made an unknown envelope an error of the file, so the outbox was never consulted.

**Fix.** It is a restriction of each payment, which refuses only new ones.

**Test.** `TestUnknownEnvelopeRefusesOnlyNewPayments`.

**Cost.** An unknown report that quotes a paid message gets that payment's result. Nothing is paid again.
