# 1592: a burst of idle connections ends a heron that has few descriptors

Found by an independent test of descriptor limits (model-labelled). The fix of [1284](bug-1284-heron-reader-descriptors.md) does not cover it.

**Steps.**

1. Start a devnet of 3 nodes with 1 s slots and epochs of 4 slots. Add a heron under `prlimit --nofile=1024:1024`, with `GOMAXPROCS=2`.
2. Submit transfers to it, one after another.
3. In each of three processes, open 4,000 non-blocking TCP connections, spread over its peer, direct and API ports. Send nothing. After 0.5 s close the previous burst, and repeat. No credential is needed.

heron reaches 1,024 descriptors and exits with `store in ...: too many open files`, after 14 and 18 s (2 of 2). With bursts of 2,000 it reached the limit but survived 45 s; with those and a limit of 256 it exited after 24 s. With a limit of 128, one sequential client was enough. Bursts at the peer port or the direct port alone took it to 814 and 766 descriptors, although each has a share of 128. With a limit of 16,384 it survived, with a peak of 4,596. Under the same bursts coot had at most 451 descriptors and teal 375. The cores were contended. The systemd unit's limit is 65,536.

**Promise.** NET-TRANSPORT-1: under a low limit on descriptors, a node lowers its limits "so that its store always has enough".

**Cause,** from the code. The table of unauthenticated connections forgets an evicted connection at once, but leaves the close to a timer, which runs in another goroutine. The accept loops do not wait for it. So the evicted connections that are still open have no limit. The store's next open then fails, which is fatal.

**0.4.0 has it too** (1 of 1, after 33 s).

**Fix.** `PendingTable.Add` closes the evicted connection before it returns, so an accept loop cannot get ahead of its evictions. A dismissed peer's connection, whose close first writes to that peer, is still closed in the background.

**Test.** `TestEvictedConnectionIsClosedBeforeAddReturns` failed before. In one run of the steps above heron survived all 70 s, with at most 556 descriptors.

**Cost.** During a burst, each accept waits for one close. That was not timed.
