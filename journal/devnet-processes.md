# Controlling a devnet's processes

**Problem.** A devnet has up to 1,200 processes. The CLI, the scenario runner and outside scripts all start, kill and restart them, often while other devnets run on the same machine. Nothing may signal a stranger's process, take another devnet's port or leave a process behind.

All figures are from a 32-core machine that other jobs kept at a load average of 45 or more, so wall times are upper bounds.

## No supervisor

A daemon would own the children, but it needs a control socket, is one more process to leak, and is lost with a power failure. All state is in the directory instead: `devnet.json` under a file lock, and one pid file for each process. Any program can then control any process, and a deployment's host uses the same code.

## Is this pid still ours?

| Option | Verdict |
|---|---|
| Pid and start time from `/proc` | Linux only. A killed Go process's leader can show as a zombie while its other threads still hold the store's lock, so an immediate restart could fail. Not built |
| Compare the command line | The same, and it breaks when the directory moves. Not built |
| The child inherits a `flock` on its pid file | Chosen. The kernel releases it when the last thread exits, so zombies, reboots and reused pids need no special case |

A foreground network also sets the parent-death signal. That signal follows the forking thread, not the process, so each child is started from a locked thread that then waits for it.

## Ports

Binding port 0 gives ephemeral ports, which any outgoing connection can take while a node restarts. Probing a fixed range races between two devnets, because seconds pass between the probe and the node's bind. A registry of reservations needs a rule for stale entries. We keep one cursor for each user, under a lock, that advances through 10240..32767, and probe each port too. A port is allocated again only after 7,509 nodes. The remaining risk is a devnet that is stopped for that long: its node then exits with the bind error in its log.

## Creation time

| Network (20,000 validators) | Wall, three runs | CPU | Peak memory |
|---|---|---|---|
| 3 nodes, 100,000 accounts | 2.2 to 2.6 s (0.9 s for 6 nodes while the machine was idle) | 9 to 11 s | 72 MiB |
| 600 nodes, 100,000 accounts | 3.7 to 5.6 s | 17 to 19 s | 225 MiB |
| 3 nodes, 10 million accounts | 34 s, one run | 382 s | 3.8 GiB |

A devnet skips the proofs of possession and the fsyncs, because its keys can be derived again. Each signer lists every node, which makes a 600-node directory 89 MB; shorter lists would fail a signer when a large range of nodes is killed.

Credentials sign the genesis root, which covers `genesis_time`, so the time must be fixed before any file is written and is an estimate. With 600 heron nodes, `up --detach` returned after 35 s, 11 s before genesis; the signer that we inspected set its fence at slot -3, and slots 1 to 4 all had a block. The 1,200 processes took about 21 GiB, and `down` took 3.3 s. In that run a 2 s timeout made `devnet status` report 34 running nodes as unreachable; it is now 5 s.

## Wrong guesses

- The first rule for a late start was "pass `--assume-synced` if there is no log directory". A first start that failed leaves logs, and the next one would then wait forever for a recent block. The rule is now "no signer has ever signed".
- The last line of a log was taken as the cause of an exit. After a panic it is a stack frame.
- Boot nodes at evenly spaced indices missed one client at 5 nodes. A test over every size found it.

## Not measured

`GOMAXPROCS` (twice a node's share of the cores), the 8 retained epochs above 100 nodes, and the resource check's figures (60 MiB and 130 bytes an account for a node with its signer; 20 ms and 0.07 ms a node for a slot) are estimates from the design targets, not tuned values.

The range first ended at 32767, Linux's default start of the ephemeral ports. On hosts configured with 16384 to 32767, 6 of 20 networks of 60 nodes then failed to start, because the first nodes' outgoing connections took the later nodes' ports. It now ends at 16383.
