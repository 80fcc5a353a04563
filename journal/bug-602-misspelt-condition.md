# Bug 602: a misspelt or misplaced condition was ignored

Found by reading the code around bug 600 (model-labelled), and reproduced on a devnet. A copy with `CpyDplt` for `CpyDplct` settled, and so did a payment whose passed limit stood directly in `SttlmTmReq`. In the test, a misspelt `BizPrcgDt` and `ADV` directly in `LclInstrm` were accepted too.

**Cause.** Unknown children of `AppHdr`, and the text of an element that should have only children, were ignored.

**Fix.** Both refuse new payments, and a code directly in a child of `PmtTpInf` is checked like one in `Cd`. Markers are recognized in any letter case.

**Test.** `TestMisspeltElementNeverChangesPayment`, `TestRestrictUnreadContent`, `TestRefuseAdviceCodeWithoutChoiceElement`.

**Cost.** A proprietary child of `AppHdr` must be removed. Its list was compared with head.001.001.03, but not with a schema of SWIFT's earlier header. A proprietary header has no list of names, so there a marker that is misspelt by more than letter case is still not recognized.
