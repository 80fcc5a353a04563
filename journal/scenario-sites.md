# Sites on one machine

**Problem.** `site_round_trip_ms` delays only the links between sites. Each node's relay therefore has to know which node dialled it. All nodes dial from 127.0.0.1, each advertises one address to everyone, and TLS 1.3 encrypts the dialler's key.

| Option | Why not, or the cost |
|---|---|
| Network namespaces and `tc netem` | Needs root |
| Nodes bind a source address for each site | A flag in three clients that only a test needs |
| The relay terminates TLS with the nodes' keys | It encrypts all traffic twice more, on the cores that are being measured |
| `/proc/net/tcp`, then `/proc/PID/fd` | For each connection, a list of all sockets of the machine and a `readlink` for each socket of the site |
| **`sock_diag` for the socket's inode, then each site node's epoll list in `/proc/PID/fdinfo`** | One netlink request, and one read for each node of the relay's site |

Only the last was built; the others' costs are reasoned, not measured. It needs Linux, and nodes that poll their sockets with epoll, as every Go program does. A socket that is not found counts as foreign, so an error adds delay and cannot flatter a result. The relay waits for the dialler's first byte, because Go adds a socket to epoll only after `connect` has returned.

The lookup grows with the size of a site, so a new connection costs more with 600 nodes than with 120. Established connections cost nothing more.
