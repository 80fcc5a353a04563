# Bug 561: a renewed token that the gateway cannot use clears the expiry metric

**Found by** an independent test of the gateway's fixes (model-labelled). After a renewal with mode 0644, or by a key other than the member's, the metric gave 365 days. When the old token expired, every payment got 500.

**Cause.** The fix of bug 321 made the metric read the token file, without a check of its mode or its validity.

**Fix.** The metric is the expiry of `Client.FindUsableToken`: the file's token if the SDK can read it and the current node accepts it, and otherwise the token in use. The client still changes its token only after a 401, so a wrong answer to the probe cannot stop payments.

**Tests.** `TestOnlyUsableTokenChangesExpiry`, which fails in both cases if the metric reads the file.

**Cost.** While the file differs from the token in use, each scrape makes one request, with a timeout of 2 s. If that fails, the metric returns to the expiry of the token in use. Only the current node is asked, and one without TLS accepts every token. The gateway does not log why it cannot use a file until the old token is refused.
