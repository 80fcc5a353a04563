# 1507: a return that named its banks only in its chain was paid to another

Found by an independent test of the changed readers (model-labelled). A pacs.004 with its banks only in `RtrChain` or `OrgnlTxRef` was paid to the path's `sender`. It is the rest of [1242](bug-1242-return-to-another-bank.md).

**Cause.** The reader of returns read neither element.

**Fix.** Without `InstgAgt` or `InstdAgt`, the agent is the first that has an identifier in `RtrChain`, or on the opposite side of `OrgnlTxRef`. The amount in `OrgnlTxRef` stands for a missing `OrgnlIntrBkSttlmAmt`.

**Test.** `TestReturnNamesItsBanksInAnyElement` fails without the fix.

**Cost.** Such an agent must be in both banks' mapping files, as in a pacs.008. A return for an indirect participant needs `InstgAgt` and `InstdAgt`.
