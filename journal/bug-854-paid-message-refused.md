# Bug 854: a time-limited message that 0.1.0 paid is refused as another payment (open)

**Found by** an independent test of the bank's tools (model-labelled).

**How it showed.** Each import said that it may still settle, after it was final. Nothing was paid twice.

**Cause,** by reading. `decideKnownPayment` refuses on the file's queue without reading the chain.

No fix was tried, and there is no test.
