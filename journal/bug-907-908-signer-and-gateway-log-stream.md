# Bugs 907 and 908: the log stream stopped the signer and the gateway

**Cause.** Go ends a program that gets EPIPE on standard error, and SIGHUP ended the signer by default and the gateway cleanly. systemd's `Restart=on-failure` restarts after none of these. The signer also logged from its one event loop, so a full pipe stopped its votes. The gateway already had a queue (bug 595), but not the signal handling.

**Fix.** `internal/servicelog` has the gateway's queue for both, and ignores the two signals. The signer's queue has 4,096 lines, since one machine may run hundreds of signers, and reports drops in the log's own format. Its final error goes through the queue too, so a blocked log cannot withhold exit status 3.

**Rejected.** `Restart=always` costs a fence at each restart of the log's reader, and does nothing for a blocked log.

**Cost.** SIGKILL or a panic loses the lines that are still queued. The signature log is a separate, synchronous file.

**Tests.** `TestSignerSignsDespiteSIGHUPAndALogThatIsClosedOrBlocked` runs the program. `TestBlockedStandardErrorDoesNotBlockGateway` checks the gateway's signals.
