# Bug 321: a running gateway pays nothing after a member key rotation

**Found by** an independent test of the operator's tools (model-labelled). Every payment got 500, because the nodes answered 401.

**Cause.** `--token-file` was read once.

**Fix.** After a 401, the SDK's client reads the file again, and then `FILE.next`, and keeps the token that works. That covers the feed and the dashboard too. The gateway's expiry metric follows the file.

**Tests.** `TestClientFollowsItsTokenFile`, which failed before. The script was run as a copy that also signs the rotation with the new key, which `governance submit` now requires.

**Cost.** A refused request reads two small files.
