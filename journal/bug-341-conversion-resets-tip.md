# Bug 341: the conversion stopped an account that had used a reference twice

Found by an independent test of the bank's stored data (model-labelled). On pruned nodes the account got 410 for good.

**Cause.** Format 1 has one record for each UETR and sender. A repeated reference therefore looks like a lost record, and the conversion reset the tip.

**Fix.** The tip is reset only if a node has all history. Otherwise the conversion is refused, and the file is unchanged. With `--allow-history-gap` it keeps the tip, once, and the account pays. **This is partial:** it needs that option, and a file that 0.2.0 has already converted still needs a node with the history.

**Test.** `TestFormat1KeepsTipThatPrunedNodesCannotRestore`. The script's gateway was given the option.

**Cost.** Converting such a file needs a node.

**Alternatives and mistakes.** Keeping the tip by default was rejected. The file cannot tell the two causes apart, and after a lost record the account would pay that UETR again.
