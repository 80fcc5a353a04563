# A queue that several processes share

**Problem.** One process's settings governed a shared queue (1121, 1141, 1142, 1149, 1322), as an independent review (model-labelled) found. A stamp also meant three things: a writer, "signed", and a share of the ledger's window.

**Invariant.** A payment's result does not depend on which process reaches it first.

## The policy

A process with `IsBlocked` sets a flag in the file's header, and no process without it queues or submits from that file. The flag takes a spare byte, so the format is unchanged, and 0.4.0 still opens the file. It is read with every new frame, so a command that is already running stops before the gateway's first payment.

| Option | Result |
|---|---|
| Store the policy in the file | A command would follow a policy that the stopped gateway had not reloaded |
| Let a gateway without a policy clear the flag | It could then sign what a running one forbids, and a forgotten option would lift every block |
| A flag for good | Adopted. A bank that drops its limits keeps an empty policy |

Two gateways with different policies on one file are not covered. The manual gives each gateway its own.

## Stamps

A stamp is tentative, and only in memory, until its transfer is put into a request. Until then the policy and `Cancel` can replace the payment, also while a device signs it: that signature never leaves the process. The review proposed storing the stamp once the signature exists. The submission is later, and is one place for both kinds of key.

## The window

`resetLimits` counts only the queues that this process is sending. It also limits a member for exactly as long as one of those has a stamp of another writer, or one from before that writer's last finalized transfer. Only such stamps can become `unchecked`.

This departs from the review, which would limit for four slots after any other writer. A predecessor whose transfers are all read cannot make a stamp `unchecked`, and that limit [was measured](bank-latency.md#after-another-writer) to raise the p99 after a takeover from 6.25 to 32.9 s with one block a slot. So `recentUntil` stays.

After a restart during a large file, other accounts now wait until fewer than 2,048 of the predecessor's transfers are pending. Letting them pass would keep their order too, but their first transfer would make the rest of the file `unchecked`.

## Tests

`TestResultDoesNotDependOnWhichProcessReachesAPayment` runs a service with a policy and a removable device, restarts, cancellations and commands on one file. All eight seeds failed before the change.

## Cost
