# Bug 852: in a stall, a restarted gateway sends nothing from a shared account (open)

**Found by** an independent test of the bank's tools (model-labelled).

**How it showed.** Two gateways had paid from one account in a stall. One restarted and got a payment at once, which expired after 45 slots with health 200.

**Cause,** by reading. It cannot adopt the other's transfer, so `applyQueue` blocks the account repeatedly.

No fix was tried, and there is no test.
