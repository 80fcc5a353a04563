# What reviews and independent writing found in the spec

## Two reviews
Two models that had seen no code each read the first draft and listed where implementations could differ. Each gave 34 findings, 8 of them the same. The clients' authors were writing their cryptography and data structures at the time, and had the draft's consensus chapters for about ten minutes before the fixes landed.

The findings that were design errors, not wording:

| Draft rule | Failure | Fix |
|---|---|---|
| At most four vote data for each slot and subnet | Faulty groups fill the four with invented data and shut out an equal honest stake, so finality stalls at about one sixth faulty | Data of an imported block is exempt |
| After a jump, the record waits like any other proof | With 32 slots per checkpoint its boundary equals the anchor's, so it is never adopted and the node never leaves syncing. Both reviews found it | It is adopted when its source is in the tree |
| Only a subnet's own nodes aggregate it | A signer that fails over out of a dead subnet is never counted | A node subscribes to its signers' subnets |
| Syncing ends after a round that found nothing better | The first peer to answer may be as stale as the node itself | Wait a slot, and for every live peer |
| 64 KiB default frame limit | A valid record can be 72 KiB, so honest servers would be banned | 16 MiB for records |
| One credential, read at start | Rotating a member's key disconnects all its nodes at once | Several credentials in the file |
| A status on every head change, a penalty above 64 a slot | Replaying a branch after a partition bans honest peers | At most 16 a slot |

Two findings were closed by stating a limit instead of changing the rule:
- Weighing aggregates separately in `active` and `pending` would need a search over combinations in three clients. The single weight can delay finality during a set change with faulty stake, and gossip.md says so.
- "The lower root wins" among equally ranked heads would help signers agree after an equivocation and a whole-network restart, but the liveness simulations were run with "first seen". A signer tries further nodes instead.

## Questions from the authors
