# The transport between gateways

## Problem

An instant payment's pacs.008 has customer data, and must reach only the member that owns the recipient. A gateway sends up to 2,000 a second, and a revocation must apply to connections that are already open.

## Checking a credential for each request

| Option | Outcome |
|---|---|
| Fetch a proved state for each request | Not built. It is three requests to a node and a pairing, thousands of times a second. |
| Check only in the TLS handshake | Not built. An HTTP/2 connection lasts for days, and outlives a revocation. |
| Fetch the proved manifest each second, and cache the certificates that pass on it | Chosen. A request costs a map lookup and a comparison with the expiry. A new state starts an empty cache, so nothing is ever invalidated. |

A state older than the one in use is dropped, or a lagging node would undo a revocation. After a minute without any, the gateway refuses all peers.

`go test ./internal/gateway/peer -bench Send` sends 2 KiB and gets it back, with both ends in one process: 147 µs on one core and 121 µs on two, one run each, on a shared machine with a load average of about 60. That is 6,800 requests a second on one core. An idle gateway, which also follows the balances each second, used 0.14 s of CPU in 20 s on a devnet of 6 nodes and 100,000 accounts. Its node used 0.16 s, and the others 0.08 to 0.10 s. It has not been measured with 600 groups in the manifest.

## Own connections instead of http.Transport

`http.Transport` picks a pooled connection and writes the request in one call, so there is no point at which to check that connection's certificate again. The client keeps one HTTP/2 connection for each pair of members and URL, and checks before it writes.

In TLS 1.3 the client's handshake ends before the server has judged its certificate. The dial therefore ends with a ping. Without it, a gateway that refuses ours would be listed as connected.

## Limits

- The quotas are for each pair of caller and local member, because a devnet's gateway serves all members. In a real network that is the same as for each caller.
- A limit on all connections would let anyone lock the members out with idle sockets. Only unfinished handshakes share a bound, and a new one replaces the oldest.
- An oversized body gets 413 and not 429, which would invite a retry.
- A bank's file can have rows for any member. They are not filtered, since no file is authenticated; failed URLs are tried last.
