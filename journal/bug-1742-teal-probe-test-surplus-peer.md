# 1742: teal's probe test failed now and then on a busy machine

**Found by** CI.

**How it showed.** `TestInboundStrangerIsKeptOnlyAfterASuccessfulProbe` failed after 0.02 s with "during the probe: error=the peer is not connected".

**Cause.** The test's set-up. The stranger had `TargetPeers=0`, and the test made it dial. If its dialer ran after that connection was authenticated, it rightly closed it as surplus, in the middle of the probe. With logging on, the probing host showed the stranger's Goodbye, "outbound peers exceed target-peers".

**Fix.** The stranger has `TargetPeers=1`. The assertions, the timeouts and the product are unchanged. The file's other test starts no host, and the package's other direct dials by a teal host never connect.

**Test.** Failed runs of the same test, in eight processes on four cores of a shared machine:

| Flags | Before | After |
|---|---|---|
| `-cpu 4` | 17 of 800 | 0 of 1,600 |
| `-cpu 1,2,4,8` | 11 of 800 | 0 of 800 |
| `-race -cpu 1,2,4,8` | 0 of 320 | 0 of 320 |

**Cost.** None.
