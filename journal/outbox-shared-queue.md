# A queue that several processes share

**Problem.** One process's settings governed a shared queue (1121, 1141, 1142, 1149, 1322), as an independent review (model-labelled) found. A stamp also meant three things: a writer, "signed", and a share of the ledger's window.

**Invariant.** A payment's result does not depend on which process reaches it first.

## The policy

A process with `IsBlocked` sets a flag in the file's header, and no process without it queues or submits from that file. The flag is format version 5, because 0.4.0 [cleared a spare byte](bug-1554-old-command-clears-policy-mark.md). It is read with every new frame, so a command that is already running stops before the gateway's first payment.

| Option | Result |
|---|---|
| Store the policy in the file | A command would follow a policy that the stopped gateway had not reloaded |
| Let a gateway without a policy clear the flag | It could then sign what a running one forbids, and a forgotten option would lift every block |
| A flag for good | Adopted. A bank that drops its limits keeps an empty policy |

Two gateways with different policies on one file are not covered. The manual gives each gateway its own.

## Stamps

A stamp is tentative, and only in memory, until its transfer is put into a request. Until then `Cancel` can replace the payment, and the policy [until a node acknowledges it](bug-1551-failed-submission-passes-policy.md), also while a device signs it: that signature never leaves the process. The review proposed storing the stamp once the signature exists. The submission is later, and is one place for both kinds of key.

## The window

`resetLimits` counts only the queues that this process is sending. It also limits a member for exactly as long as one of those has a stamp of another writer, or one from before that writer's last finalized transfer. Only such stamps can become `unchecked`.

This departs from the review, which would limit for four slots after any other writer. A predecessor whose transfers are all read cannot make a stamp `unchecked`, and that limit [was measured](bank-latency.md#after-another-writer) to raise the p99 after a takeover from 6.25 to 32.9 s with one block a slot. So `recentUntil` stays.

After a restart during a large file, other accounts now wait until fewer than 2,048 of the predecessor's transfers are pending. Letting them pass would keep their order too, but their first transfer would make the rest of the file `unchecked`.

## Tests

`TestResultDoesNotDependOnWhichProcessReachesAPayment` runs a service with a policy and a removable device, restarts, cancellations and commands on one file. All eight seeds failed before the change.

## Cost

0.4.0 and e5f7e4d7 ran alternately, three times each, on new networks of three nodes of 0.4.0 with 1 s slots. Everything shared four cores of a busy machine, so CPU time says more than wall time. The later commit also has other changes to the SDK, the CSV reader and the gateway, which were not measured apart.

| | 0.4.0 | Later |
|---|---|---|
| `BenchmarkConcurrentPay`, 3,333/s for 6 s: CPU seconds | 4.71, 4.46, 4.44 | 4.75, 4.82, 4.31 |
| Its added latency, p50; p99 in ms | 17.8, 15.9, 16.0; 40, 38, 39 | 15.3, 17.2, 15.9; 30, 40, 38 |
| Import of 300,000 rows: CPU; wall seconds | 21.4, 21.6, 20.7; 12.8, 12.5, 12.4 | 22.6, 23.3, 19.2; 13.1, 13.6, 12.1 |
| The same import repeated | 7.9, 8.8, 8.6; 6.1, 6.6, 6.4 | **9.9, 10.5, 10.6; 6.9, 7.3, 7.4** |
| 40 instant payments: p50; maximum in ms | 444, 443, 442; 509, 501, 510 | 441, 441, 441; 515, 568, 503 |
| Both gateways' CPU seconds, with their start | 1.58, 1.63, 1.64 | **1.93, 1.80, 1.80** |

The repeated import probably pays for its chunks (1283). One of its two comparisons of each row was removed afterwards, and not measured again. The runs were too short for the pause of 1147. Not measured: the latency of other accounts after a restart, and the fsync of `Submit` in the load generator.

## Size

These fixes were meant to make the outbox smaller, and **did not**. Its 8,219 lines without tests and subpackages, and its storage, grew by about 570: 251 for [the comparison](outbox-decisions.md), 195 for this page with 1146, 1147 and 1422, and 102 for 1283 and 1020. `entry` has four booleans instead of seven. Five functions that decided conflicts are gone, but the new one covers cases that none had: mapped accounts, unread decisions, and files against instant claims. `admission` has two more mode flags, which is the next thing to simplify.
