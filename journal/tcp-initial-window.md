# TCP's initial window

**Problem.** With packets of 1,500 bytes, even a steady segment exceeds TCP's first ten packets, and each slot has a new builder whose links have carried nothing large. The receive buffer's sysctl does not help there ([where-the-time-goes.md](where-the-time-goes.md#which-tcp-window)).

A design study (model-labelled) measured single copies over real TCP, with 80 ms round trips, 0.1% loss and 2 MiB buffers. Medians of nine first copies, in ms:

| Initial window | 17 KB | 160 KB | 500 KB |
|---|---|---|---|
| CUBIC, 10 | 121 | 286 | 453 |
| CUBIC, 128 | 41 | 42 | 133 |
| BBR, 10 | 66 | 290 | 420 |
| BBR, 128 | 43 | 64 | 212 |

The window is an attribute of a route, so the question was how an operator keeps it.

| Option | |
|---|---|
| The network manager's own setting | It survives a new DHCP lease, but each manager spells it differently. Not shipped |
| The node changes the routes | It would need `CAP_NET_ADMIN`. Not built |
| **A script and a one-shot unit before the node** | Chosen |

**Tested** between two network namespaces on Linux 7.3: a new connection's `cwnd` went from 10 to 128. The script kept the other attributes of default, on-link, multipath, link-down and expiring IPv6 routes, left a route with its own `initcwnd` alone, and changed nothing in a second run. The unit was not run under systemd.

On that kernel `initrwnd` is a cap: with the sysctl, it lowers the initial receive window from 1,047 KB to 187 KB, which is the sender's first flight. It stays because the table was measured with it. A builder's copies can now leave as one burst of 14 MB, which only a deployment can show to be harmless.
