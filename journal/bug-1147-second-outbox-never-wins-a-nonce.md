# 1147: a second outbox never got a nonce beside a busy one

Found by an independent test of the outbox (model-labelled).

`transfer send`, 30 ms from its node, timed out while a gateway sent 300 payments a second from the same account.

**Cause.** It must read the queue and then submit, and the gateway took the next nonce in between. A refused transfer leaves no trace, so the gateway cannot learn of it without a new API.

**Fix.** An account that has sent for 45 s without a break of 400 ms makes one. That delays under 1% of its payments, by at most 400 ms. A pause of 250 ms was tried first: at a round trip of 80 ms it was missed when a block arrived in it. Beyond 80 ms the wait can still be unbounded.

**Test.** `TestDistantOutboxGetsANonceBesideABusyOne`. `TestOutboxWithALongRoundTripGetsANonceBesideABusyOne` is the expected failure for the rest. It delays each request by 450 ms, which exceeds the pause. With 300 ms the outbox came to get a nonce in nearly every attempt; the cause of that change was not looked for.
