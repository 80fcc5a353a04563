# The minimum position of a read

**Problem.** `sdk.Call` took any node's nil error for an answer. A node that has lost its peers answers everything, so each caller had to remember to compare positions, and to get a current proof before a "no". Bugs 1100, 1101, 1325, 1420 and 1427 were callers that had not.

**Decision.**

| Part | Rule |
|---|---|
| `Verifier.GetProvedPosition` | The highest position that the process has proved, or that its outbox has stored. It falls only when a later validator set shows that a retired one has forged it |
| `CallAt` | Refuses an answer before a minimum |
| `CallIncremental` | `CallAt` for the feed, the incoming reader and the balances. After a node has lacked the data, the minimum is at least what that node has proved, so a stale node's empty answer cannot hide a 410. At first every `CallAt` did so, which caused [1533](bug-1533-lagging-history-node-is-refused.md) and [1465](bug-1465-lagging-node-blocks-accepted-gap.md) |
| `CallCurrent` | `CallAt` at the proved position, after the wait for a current proof. It alone decides whether an `AbsenceError` stands |

**Options that were rejected,** by reasoning and without measurements:

| Option | Why not |
|---|---|
| The check inside `Call` or `GetFinalizedHeader`, as the review proposed for every read | A stale node may be the only one with old blocks, and a receipt or a closed statement from it is right. So the check follows the read, and keeps its progress |
| The proved position as the minimum of the outbox's readers | The race verifies another node's proof before the own node has it, so each segment would cause a failover. The incoming reader starts without a minimum, and the outgoing one keeps `Call` |
| A failover as soon as the own node is behind | For the same reason a watched pool first waits up to 500 ms for it |

**Tests.** `TestStaleNodeChangesNoAnswer` calls every route that reads, after a restart, with a node that is frozen at a random step, with and without pruning. `TestStaleNodeChangesNoCommandOutput` does so for `account`, `feed`, `statement`, `receipt` and `transfer status`. Both failed before. They found three mistakes that no report had: the balances stopped like the incoming reader, "the period is not closed" rested on a stale node, and so did the status `included`.

**A wrong guess.** The command test first expected equal statements of a member for a closed period. A later node also lists the accounts that were opened after the period, with no entries, and both answers are right.

## Size

The change above, with [1015](bug-1015-unproved-current.md), added 373 lines and removed 381, without tests. It was meant to make the code smaller, and barely did. The bounds on one node, the repair of gaps from stored records and the other fixes of the readers added 414 and removed 176.

## Cost

Three nodes with 6 s slots and 10,000 accounts shared four cores with the programs, on a busy machine. Version 0.4.0 and the new one ran alternately, 2 to 7 times for a command and 15 to 60 times for a request. Each cell is the median and the worst wall time in ms. The large chain has 30,000 transfers.

| Interface | Small, before | After | Large, before | After |
|---|---|---|---|---|
| `account show` | 43, 101 | **3,798, 4,221** | 119, 123 | **3,382, 3,532** |
| The same with `--wait-for-closed-slot=false` | 43, 51 | 46, 56 | 191, 239 | 166, 266 |
| `feed` | 37, 39 | **2,687, 3,802** | 217, 263 | **3,945, 4,890** |
| `transfer status`, final | 33, 36 | 33, 35 | 86, 143 | 92, 110 |
| `receipt get` | 39, 41 | 39, 41 | 98, 152 | 81, 138 |
| `statement`, closed | 55, 59 | 55, 57 | 227, 320 | 194, 315 |
| `/v1/accounts/{index}` | 1.7, 3.6 | 1.6, 3.0 | 3.0, 10.5 | 2.7, 14.1 |
| `/v1/position` | 4.8, 11.9 | 5.1, 14.0 | 8.0, 17.7 | 7.3, 19.0 |
| `/v1/receipts/{uetr}` | 9.1, 11.5 | 9.2, 10.5 | 10.5, 30.9 | 10.8, 21.9 |
| `/v1/health` | 4.0, 5.2 | 4.0, 10.2 | 4.2, 10.5 | 4.2, 8.5 |
| `/v1/incoming`, 1,000 credits | | | 13.1, 16.0 | 13.0, 16.8 |

The wait for the slot's end is the only cost that shows. It is up to 6 s, and its polling adds 45 to 80 ms of CPU time. `account list`, `receipt pin` and `governance status` wait alike, and were not timed.

## The genesis index

A gateway's check of its member now proves the chunk of the genesis key that it finds. Bug 1027 stays open: the members in a cached index are proved only by hashing every account, which takes 10 s of CPU time for 10 million, and which the cache exists to avoid.
