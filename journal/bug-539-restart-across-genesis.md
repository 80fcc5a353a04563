# Bug 539: a network that was down at its genesis time did not start

Found by an independent test of the readiness fixes (model-labelled).

**How it showed.** Nodes that were ready before genesis, and all restarted after it, stayed syncing.

**Cause.** That is the cost of bug 503's fix: such a store looks like one that was opened with an unset clock.

The programs are unchanged. The launch manual now says to use `--assume-synced` whenever the network was not running at its genesis time, and `sync/start_before_genesis` requires the wait.

**Why it stays.** Take empty nodes of over a third of the stake that were started with clocks before genesis, and that restart during an outage of a long-running network. They have the same stores and get the same messages as a network that has never started. Becoming ready would answer head queries from the genesis block (P4, bug 503), and with two thirds of the stake it would finalize a second chain. Trusting only a clock shortly before genesis does not separate the two: a host without a hardware clock starts at its image's time, and images are made shortly before a launch. Only the operator knows, so this is now assumption A8 in docs/promises.md.
