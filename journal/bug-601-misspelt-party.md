# Bug 601: a misspelt element of an agent or an account paid another recipient

Found by reading the code around bug 600 (model-labelled), and reproduced on a devnet. With `ClrSysID` for `ClrSysId`, `USABA:11` was read as `:11`, which mapped to another account. In the test, a misspelt `IBAN` also hid that the account and the agent disagree.

**Cause.** As in bug 600, an unknown element counted as an absent one.

**Fix.** `checkStructure` checks the agent and the account that identify each party. Those that are not used, and names and addresses, stay unchecked, since they cannot change the transfer.

**Test.** `TestMisspeltElementNeverChangesPayment`.

**Cost.** A proprietary element in one of those refuses new payments. The lists were compared with the schema of pacs.008.001.08 only.
