# Bug 315: a suspended command that shares the outbox makes the gateway hang and exit

**Found by** an independent test of the outbox (model-labelled). Health gave no answer, `--timeout 5s` took a minute, and the gateway then exited.

**Cause.** The wait for the file's lock had no context, and its timeout counted as a failure of the file. A caller could not withdraw a command that the loop had taken, and a delivery needed the loop even to be cancelled.

**Fix.** An open outbox waits for the lock until it is closed. A caller withdraws a command that has not started, and abandons a delivery once its context has ended and the file has been stalled for 5 s. The gateway treats that stall like an outage of its nodes. Commands stop waiting for `Open` at their timeout. Timing whole transactions was rejected: a file of a million payments would then fail itself on every attempt.

**Tests.** `TestGatewayAnswersAndRecoversWhileItsOutboxIsLocked`, which failed before. Only the script covers the commands.

**Cost.** The gateway still pays nothing while the lock is held. A command's `--timeout`, but at least 5 s, now also bounds the opening or conversion of its outbox.
