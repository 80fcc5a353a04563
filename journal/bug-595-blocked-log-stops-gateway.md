# Bug 595: a blocked standard error stopped the gateway

**Found by** an independent reading of the bank tools (model-labelled), and then reproduced. With its log in a full pipe, a gateway stopped paying at its first warning.

**Cause.** The outbox logs on its loop and in its submission task, and the gateway before a 5xx answer. Each waited for the write.

**Fix.** The gateway queues up to 65,536 lines for one writer. It drops further ones, and logs their count.

**Test.** `TestBlockedStandardErrorDoesNotBlockGateway` and `TestLogQueueCountsDroppedLines`.

**Cost.** A kill can lose the queued lines, and an exit waits up to 1 s for them.

**Alternatives and mistakes.** A fix in `addWarning` would have left the gateway's own log calls. A program that gives the outbox its own logger has to keep that from blocking.
