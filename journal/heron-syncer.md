# heron's syncer in three parts

One type with 92 methods held readiness, the peers' penalties and the choice of fetches under one mutex. It claimed to do no I/O, but could read Pebble under that mutex, so a slow disk could delay the end of readiness. Each API request also surveyed the peers under it.

| Part | Job | Reads the store |
|---|---|---|
| `readiness.Decide` | SYNC-READY, as a pure function that the vectors also call | No |
| `Monitor` | Collects that function's input, and holds the sync state | No |
| `Reputation` | Penalties of peers and members | No |
| `Scheduler` | What to fetch from whom | Yes |

**Evaluating on a tick only** was rejected: a paused process would answer as ready until its next tick. A query instead reads the last result without a lock, and evaluates again if that is older than a thousandth of a slot. The rule's deadlines are whole slots.

Only a backed node vouches for an old head, so four tests of readiness now attach a signer. The polling for `voted_slot` and the age of the reached stake were deleted with their tests.
