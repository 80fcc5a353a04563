# 1251: the index 1,200 paid account 1

Found by an independent test of payment files (model-labelled). `0,1,200,50.00` under `sender,recipient,amount,note` paid 200.00 to account 1. The mapping row `BRCHDEFF,1,200` selected account 1.

**Cause.** The search dropped `1,200`, because that index is ambiguous by itself. A mapping had no search at all.

**Fix.** [The row rule](csv-row-rule.md) counts an index with either decimal separator, and also checks a mapping. There a violation is an error, since a mapping has no results to report.

**Test.** `TestFaultyRowIsRefusedOrReadAsMeant` covers both readers. It and `TestRefuseSplitValueThatCouldNotBePaid` fail on fc491c25.

**Cost.** A mapping row such as `BIC,Bank,1,7` under `identifier,name,account,member_id` needed quotes. [1502](bug-1502-ordinary-mapping.md) changed both that and the error.
