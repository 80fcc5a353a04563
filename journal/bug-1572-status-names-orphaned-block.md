# 1572: transfer status names a block that its own proof has passed

Found by an independent test of the readers' fixes (model-labelled). The fix of [1530](bug-1530-acknowledged-transfer-not-found.md) brought it back. 0.4.0 has it too. It is minor, since `included` is not final.

**Steps.**
1. Run a devnet of 12 nodes and 4 members, with 1 s slots.
2. Cut the peer links of one member's nodes and signers to all others. Keep their API ports reachable.
3. Submit a transfer to one of those nodes, and wait until it calls it `included`. Wait 8 s more.
4. Run `transfer status ID --json --node CUT_OFF_NODE,OTHER_NODE,OTHER_NODE`.

**Result.** It exits 0 with `included` in slot 3, although the other nodes prove slot 11. With those alone, it says "no block up to finalized slot=12 has it". That was so in 2 of 2 runs. Without the cut it is `settled`.

**Promise.** [finality.md](../docs/finality.md): "No answer is older than a proof that the program has verified".

**Cause.** If the nodes at the sampled proof do not know the transfer, `getTransferStatus` returns the first node's status unchanged. That is right for `pending`. But the named block is before that proof and not on its chain, so it can never become final.

**Fix.** The status is `pending` unless its block is after the sampled proof.

**Test.** `TestTransferInAnOrphanedBlockIsPending` failed before. The steps now give `pending`.

**Cost.** No further request.
