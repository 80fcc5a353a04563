# Bug 539: a network that was down at its genesis time did not start

Found by an independent test of the readiness fixes (model-labelled).

**How it showed.** Nodes that were ready before genesis, and all restarted after it, stayed syncing.

**Cause.** That is the cost of bug 503's fix: such a store looks like one that was opened with an unset clock.

The programs are unchanged. The launch manual now says to use `--assume-synced` whenever the network was not running at its genesis time, and `sync/start_before_genesis` requires the wait.
