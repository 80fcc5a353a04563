# Positions are a struct

**Problem.** Version 3 keeps the header's 8-byte `slot` field and gives it a second form, `2^39 + 128 * slot + 32 * view + number`. About 200 files compared that field, added 1 to it or gave it to the clock. Each use still compiles as a `uint64` and is right on a version 2 chain, so no existing test would find one that was missed. Integer order is also unsafe: after a postponed upgrade, a version 3 certificate would pass every lock of a later version 2 branch.

| Option | Outcome |
|---|---|
| Keep `uint64`, add functions | Not built. Nothing finds a missed use |
| `type Position uint64` | Not built. `<`, `+ 1`, `max` and untyped constants still compile |
| A struct with one unexported field | Chosen. Only `==` compiles, and that is right |

`protocol/ssz` maps such a struct to `uint64`, so no encoding, root or stored file changed: the regenerated vectors were byte-identical after that commit.

**The conversion.** A throw-away program on `go/packages` rewrote 205 files in 12 s. It wrapped every read and write of the 13 fields in one of two marker functions, which kept the behaviour and made the remaining work a `git grep`. Copies from one position to another, and literal slots, needed no marker. One struct conversion and the reflection in `reference/sample` were repaired separately. The markers were then replaced one by one, by the slot or by the order.

**Finalize data** adds `MAX_SLOT` to a position, and `VoteData.Position` holds that sum. A separate type for it was not built, because evidence and rounds compare the whole field. The cost: `GetSlot` of it is a slot of at least 2^32, so callers use `GetBlockPosition`, as they did before.

**Shapes.** The boolean that marked the second shape became one `ssz.Shape` field, and each later field has a tag with its first shape. `State` and `StateManifest` have no marker and take their core's. With markers of their own, a constructed value could have disagreed with its core; now only an encoding can, and the decoder refuses it.

**Test.** `v2/upgrade/postponed/*` has both forms on competing branches, for the rank, the highest certificate and the finalized position.
