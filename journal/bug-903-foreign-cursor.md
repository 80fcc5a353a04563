# Bug 903: a cursor of another network hid incoming payments

**Found by** comparing public reports of other payment systems with this one (model-labelled).

**How it showed.** With `31-0` from a test network, at slot 3 of a new one, `/v1/incoming` answered `is_complete: true` and `feed --cursor` exited 0. Both omitted a settled payment.

**Cause.** A cursor was a slot and an index, and any value was a valid start.

**Fix.** A new cursor ends with 8 bytes of the genesis root, and another chain's gives `foreign_cursor`. One without them is checked against proved blocks:

| Cursor | Verdict |
|---|---|
| More than a slot after the clock's | Refused |
| After the node's finalized block | `inconclusive`, because the node may be behind |
| An index above 0 without a block that has as many transfers | Refused |
| A plain slot whose preceding block is a segment; a segment's position that neither has a block nor follows one | Refused. This catches every stored cursor that is moved to a network which began at version 3 |

**Rejected.** The chain id in the high bits of the index would have kept the old text pattern, but a released node would have read it as a large index and skipped the rest of that block silently. It refuses a third part.

**What remains.** An unbound cursor of another version 1 or 2 network is accepted if this chain could have issued the same text. Nothing distinguishes them, and it is bound from the first page on.

**Cost.** A hand-written `SLOT-0` is refused on version 3. `feed --from-slot` and `Verifier.NewCursor` replace it, and the error gives the bound form.

**Tests.** `TestCursorOfAnotherChainIsRefused` fails without `checkCursor`, and reads the payments from `0-0` after each refusal. `TestStoredCursorsAndReceiptsOutlastTheUpgrade` continues old cursors across the upgrade. On networks of the released programs, at versions 1 and 2, their cursor and cursor file continued with exactly the next payment.
