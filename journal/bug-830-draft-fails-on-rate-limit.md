# Bug 830: a governance command failed at once on a 429

**Found by** an independent test of the latest fixes (model-labelled), as part of bug 797.

**How it showed.** `rotate-account-key` exited 1 when a node refused the state download temporarily.

**Cause.** The draft tried each node once.

**Fix.** It warns, and retries until `--timeout`. The commands that read the registry had the same mistake, and retry for a minute. Retrying every temporary error was rejected: a mistyped `--node` would wait forever.

**Test.** `TestRateLimitedStateDownloadIsRetried` and `TestRateLimitedDraftEndsAtItsTimeout` failed before.

**Cost.** `--timeout` applies to the draft and to the submission separately.
