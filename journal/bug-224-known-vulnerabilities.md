# Bug 224: known vulnerabilities in code that the programs can reach

**Found by** govulncheck v1.10.0, with the Go vulnerability database of 2026-12-09: 28 entries. The worst lets any client crash the gateway's HTTP/2 server before a token is checked (GO-2026-6617).

**Cause.** Old versions of golang.org/x/net and pion, and the standard library of Go 1.26.8, which the project is built with.

**Fix.** The module update removes the eight pion entries. The gateway (TLS and cleartext) and its client now use the HTTP/2 of x/net v0.65.0 in place of the copy in net/http. The nodes and the SDK speak only HTTP/1.1. Under Go 1.27, x/net only wraps net/http, so a build with it needs 1.27.5; from Go 1.26.12 on, both `http2.Configure` calls can go.

**Tests.** `TestHTTP2IsServedByXNet` and `TestClientUsesHTTP2OfXNet` look at the stack of a real request. Both failed before. No exploit was run.

govulncheck still lists 20 entries, because it follows the call graph and not the configuration. These verdicts come from reading each advisory and the code:

| GO-2026- | It needs | Verdict |
|---|---|---|
| 6617, 6612, 6603, 7052 | net/http's HTTP/2 server | No program starts it. heron and coot offer no `h2`, teal turns it off, and the other servers have no TLS. |
| 6611 | Many HTTP/2 streams on a connection | As above. net/http's client remains in a node's bundle download and in `doctor`, with one request each. |
| 6610 | A proxy that forwards HTTP/2 responses | Only the scenario runner has a proxy, to its own nodes. |
| 6859 | A handler that reads a `MaxBytesReader` while another goroutine writes headers | The gateway, coot and teal read and answer on the handler's goroutine. |
| 6613, 6605 | A 2xx answer to `CONNECT` behind a proxy, or a `CONNECT` with a body | The APIs check the method, and no client sends one. The optional profile port is on loopback. |
| 7039, 7037, 6608 | Form or multipart parsing | No handler of ours parses either. Go's profile handlers do, on the loopback `--pprof-port`, which is off by default. The nodes parse media types from at most their limit on headers. |
| 6609 | `ServeFile` | Only a conformance case, on loopback. |
| 6607 | Encrypted Client Hello keys | None is configured, and crypto/tls returns early without one. |
| 6604 | Windows | Not supported. |
| 6600, 6599 | A template action in JavaScript | No template has inline script. |
| 7051 | A long Unicode host name | **Remains.** The server of a node's checkpoint bundle URL can redirect to one, and so delay that node's start. It could as well withhold the bundle. |
| 7049 | An `https://` proxy from the environment, and an HTTP and an HTTPS request to one host | **Remains** for that download, after a redirect. The proxy would see a bundle that the node verifies anyway. Clients with a token use no proxy. |
| 6809 | System roots that still trust certain compromised intermediates | **Remains** for an `https` URL without a CA file, on a system with outdated roots. |

**Cost.** Two deprecated functions of x/net.

**The toolchain.** go.mod has `toolchain go1.26.12`, so the go command builds with that version by default, and downloads it as a module if need be. `go 1.26.12` would make it mandatory, but then a machine with Go 1.26.8 and `GOTOOLCHAIN=local` builds nothing ("go.mod requires go >= 1.26.12"), and the project's test machines are such. So the line has never been exercised, a build with `GOTOOLCHAIN=local` still has the three advisories, and both `http2.Configure` calls stay. `TestToolchainHasTheSecurityFixes` is an expected failure on such a build.
