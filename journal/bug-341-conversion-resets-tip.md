# Bug 341: the conversion stopped an account that had used a reference twice

Found by an independent test of the bank's stored data (model-labelled). On pruned nodes the account got 410 for good.

**Cause.** Format 1 has one record for each UETR and sender. A repeated reference therefore looks like a lost record, and the conversion reset the tip.

**Fix.** The tip is reset only if a node has all history. Otherwise the conversion is refused, and the file is unchanged. With `--allow-history-gap` it keeps the tip, once, and the account pays. A file that 0.2.0 has already converted still starts with the converted records. Once its gap is accepted, the tip moves to the account's last one, and the gap closes.

**Still open:** both need the option once. And if the account's very last transfer before 0.2.0's conversion was a repetition without a record, its hash is lost, and only a node with the history helps.

**Test.** `TestFormat1KeepsNonceThatPrunedNodesCannotRestore` and `TestNonceThatConversionResetIsRestoredWithAcceptedGap`. The script's gateway was given the option. Another copy lets 0.2.0 convert the file first. `TestFormat1WithARepeatedReferenceIsConvertedOnPrunedNodes` is the expected failure. Its file lacks one record, which is all that a repeated reference leaves to see.

**Cost.** Converting such a file needs a node.

**Alternatives and mistakes.** Keeping the tip by default was rejected. The file cannot tell the two causes apart, and after a lost record the account would pay that UETR again. Three sources of evidence were considered, and none decides it:

- bbolt's structure. Once 0.1.0 rewrites a page that has lost a record, the page is consistent again.
- The hash chain. A record has its own transfer's hash, but not its `previous_hash`. The missing transfer's amount, recipient and expiry are unknown, so no candidate reference can be tested.
- The account's state. It has a nonce and the last hash, which are the same in both cases.

A refusal that one option cures is better than a second payment by default.

**With an archive** the conversion counts the history as complete, resets the tip and reads the account's transfers again, with no option (`TestFormat1WithoutARecordIsConvertedWithAnArchive`). The case stays open only where nobody has kept the blocks.
