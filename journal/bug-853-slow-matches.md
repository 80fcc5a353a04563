# Bug 853: `/v1/matches` is slow in a stall (open)

**Found by** an independent test of the bank's tools (model-labelled).

**How it showed.** 5,000 unpaid transactions took 57 s, against a documented 21 s.

**Cause,** by reading. Each lookup has its own request time, so each 256 wait for new votes.

No fix was tried, and there is no test.
