# 1573: a statement still refuses the only node with the history, if its links are slow

Found by an independent test of the readers' fixes (model-labelled). It is the rest of [1533](bug-1533-lagging-history-node-is-refused.md), whose own steps still show it. 0.4.0 does not have it. It is minor: the answer is missing, not wrong.

**Steps.**
1. Run a devnet of 9 nodes and 3 members, with 3 s slots and 2 slots an epoch. Give node 8 `retain-epochs: 0`, and the others 2.
2. Delay node 8's peer links by 500 ms each way. Submit a transfer to node 0 every 0.1 s.
3. When node 0 has pruned slot 2, repeat `statement --account 0 --from-slot 1 --node NODE_0,NODE_8`.

**Result.** About a third of the commands exit 1 after 11 to 12 s, with node 0's 410 and `answers as of position=..., expected at least ...`. Each of 6 runs had a failure. 0.4.0 had none in 15 commands, and there was none in 6 without the delay. Node 8 is ready throughout.

**Promise.** [finality.md](../docs/finality.md): without a current proof, an answer is marked `OUTDATED`, and the exit status is 6. Its sentence "No answer is older than a proof that the program has verified" permits the refusal, so listing the limit may be enough.

**Cause.** Node 8 is not a segment behind, as 1533 assumes, but up to four slots: its finalized block advances about every second slot. It lags on 0.4.0 too. `CallCurrent` takes its minimum after the wait for a current proof, so that is the next slot's first segment, from node 0. Node 8 does not always reach it within the proof timeout of three slots. In each failure it had the last segment of the slot before.

**Fix.** `CallCurrent` waits for another proof timeout if a node's answers have advanced during the last one, up to three in all. The minimum position is unchanged.

**Test.** `TestCurrentAnswerWaitsForANodeThatAdvances` failed before. It also checks the wait for a frozen node, and the bound.

**Cost.** If the only node with the data advances but stays behind, the refusal takes up to nine slots instead of three. **Rejected** by reasoning: accepting that node's older answer, which breaks the promise above.
