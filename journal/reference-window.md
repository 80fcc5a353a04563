# The window of references in the shared code

**Problem.** A version 3 transfer keeps its 128 bytes, and packs the writer and the checked height into the high halves of `sender` and `recipient`. Every program that reads `Sender` as an account would be wrong as soon as a writer is set.

| Option | For | Against |
|---|---|---|
| Keep whole words in `Sender` and `Recipient`, add accessors | The struct is the SSZ container | Every use in the SDK, the outbox and the CLI must change, and a missed one compiles |
| Separate `Writer` and `CheckedHeight` fields that the codec packs | Existing code stays right, and JSON follows from the fields | An account of 2^32 or more does not survive a round trip, and earlier blocks read the words whole |

The second was chosen; the first was not built. `GetAccounts(position)` gives the accounts as a block reads them. An account that is out of range saturates at 2^32 - 1 when a height is packed beside it, because truncation would pay an account that exists. JSON omits the two fields while they are 0, so an old transfer's JSON is unchanged.

**Lookup.** The transition scans the member's window, which is the rule as written. `Replay` keeps a map from block to block instead, since an audit follows one chain. `TestReplayAgreesWithTheTransition` gives both the same evictions.

**Vectors.** An eviction needs 4,097 signed transfers, and a signature does not compress. All of them use the base point as R, which leaves 32 random bytes of 64. There are only two such cases, about 0.2 MB each: one runs every step of the two heights, with a failed copy before each block, and one undoes evictions in a reorg.

**Fuzzing.** Random transfers never fill a window. One in six chains that start at version 3 with a large block limit therefore fills one, after three ordinary blocks, so that the first evictions have several writers and heights. References are then drawn from the entries that are about to leave.
