# What gateways check each other against

Three bugs (1124 to 1126) had one cause: the registry was consulted only when a request arrived, and only in its finalized form. Now one snapshot, replaced each second, decides handshakes, requests, open connections, the directory's rows, and whether the gateway's own credential works.

## Heads

A head has no proof, so one node can invent a revocation or hide one. The options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| The head of the node in use | One node could stop all of a bank's instant payments, or keep a revoked key valid. |
| Refuse if any node's head does | One node could still stop them, and fail the health check of both gateways. |
| Verify the operation's signature in the unfinalized blocks | It needs a walk of every block of a stall, and a second implementation of each operation's effect. |
| Refuse everything in a stall | Payments that now settle late would be rejected. |
| **Half of the heads after the proved state, only in a stall** | Chosen. |

With three nodes, one faulty node changes nothing while blocks are made. With two, a refusal wins. If no block at all is made, a node that invents a head is the only one ahead and can refuse credentials, but then nothing can settle either. Heads never admit a credential that the proved state refuses.

If no node serves its head in a stall, the previous heads stay and the snapshot ages, so the limit of a minute applies.

## Whose list a file is

Lists are not signed, and a row's `member` is only a claim. The receiving operator chooses the file's name, so that is the one thing that the sender does not control. Requiring a member's name would have silently emptied directories that followed the manual of 0.4.0, which gave `alder.csv` only as an example. Refusing files with several members would not stop a file that has only another member's rows. So other names still work for a member without its own list, and take turns.

## What the fixes cost an instant payment

`bench/instant` with three members, three nodes, 2 s slots and 100 payments a second for 15 s, on five cores of a busy machine. The gateways before and after 1124 to 1126, 1264, 1341, 1423 and 1425 ran alternately. All 1,801 payments of each run settled.

| | Before | After |
|---|---|---|
| Payer's median, ms | 526, 544, 529 | 537, 535, 528 |
| Payer's 99th percentile, ms | 733, 744, 732 | 735, 733, 735 |
| CPU time of all gateways for a payment, ms | 8.36, 9.31, 8.51 | 8.78, 8.79, 8.22 |

The difference is within the spread of the runs. A stall, and a large key directory, were not measured.
