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
Writing three clients and the executable spec from the text raised these. Each is now a sentence in the spec.

| Question | Who met it | Answer |
|---|---|---|
| Is a follower's certificate held? When does an operation expire? Which of two certificates is "first"? | executable spec | Its author's first readings of three rules differed from the reviewers'; the vectors have the decided ones |
| Before genesis, is the genesis block "in the future"? | coot | Read literally, yes, which kept coot syncing until slot 0 and cost a network its first slots. The other two had silently assumed no |
| Does a graylist score keep a stranger's gossip out? | teal | No: the library scores only peers with an outbound stream. The spec's hint was wrong, and teal imported a stranger's block |
| What does a node say about finalized data before its pin is verified? | conformance suite | All three chose 503, which the schema did not allow |
| What is a batch element that is not an object, or the feed of an unknown member? | teal | An item error; 404 |
| May an index of unfinalized headers grow? | teal | Yes, by at most 512 bytes a block |
| May a client open another client's data directory? | operator manual | Nothing forbade it, and all three did. Now none does |

Independence paid in two ways. The differential fuzzer found that coot reported an unfinalized block as a checkpoint. But reviews then found a wrong checkpoint in heron and in teal too, each by a different path, and the same three classes of defect in all of them: a transient read error treated as corruption, a fetch that one lying peer could hold forever, and quadratic work in the candidate pool. Separate authors do not make separate mistakes where the spec is silent about how hard an input can be.

heron's author raised three more late on, all now allowed in the text: jumping from a minority branch to an anchor that is not above its head, when nobody serves the blocks in between; listing a block's transfers by sender after the fair rounds have chosen them; and not importing a deep fork that cannot become the head.
