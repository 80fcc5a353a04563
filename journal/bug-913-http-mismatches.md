# Bug 913: mismatches with HTTP/2 and the Beacon API

**Found by** a comparison with the dependencies' documents (model-labelled).

| Mismatch | Decision |
|---|---|
| `topics=head_v2` gave 400 | All clients have the event; conformance case `api/head_v2` |
| `syncing_status=100` gives 400 | Kept, and stated in spec/api.md. A 1xx response is never final, so a 200 would follow and tell a load balancer that a syncing node is ready |
| `sync_distance` counts empty slots | Kept, and stated there. The released SDK and `doctor` find a node with an old head by it, and 0 would hide that |
| The gateway's connection window of 31 MiB was outside the range that `http.HTTP2Config` documents | It is set on the `http2.Server` that serves the connection, which documents that size |
| HTTP/2 ignores the gateway's 10 s for headers | The manual was wrong: unfinished headers are an idle connection, closed after 2 minutes, and any client can hold one of those anyway. A ping timeout would enforce 10 s, but would also close the idle connections of clients that read only while they wait for a response |

The nodes speak only HTTP/1.1.
