# Bug 320: a running gateway does not find a rotated key

**Found by** an independent test of the bank's programs (model-labelled). Valid payments got 400 until a restart.

**Cause.** `KeyFiles` never read a path twice, and stopped at the first unreadable file. The outbox took every error of a key lookup for a refusal.

**Fix.** A file is read again if its identity or modification time has changed. New files are read concurrently and outside the mutex. Only `ErrKeyNotFound` refuses a payment.

**Tests.** `TestKeyFilesFindRotatedKeys` and `TestUnreadableKeyDoesNotMakeAPaymentInvalid`. Both failed before.

**Cost.** While a key file is unreadable, a payment from an account without a key gets 503 and not 400.
