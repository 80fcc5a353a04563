# 1128: a 64 KiB message cost a gateway over a second of CPU time

Found by an independent test of instant payments (model-labelled). One member saturated another bank's gateway with 2,200 empty transactions after a 31 KB `BICFI` in the group header.

**Cause.** Each transaction normalized that identifier again. The count was checked afterwards, and validation continued after the limit of errors.

**Fix.** An instant message ends at its second transaction, validation ends at the limit of errors, and a group header has at most 12 KiB. Other shapes gave [1475](bug-1475-long-namespace.md).

**Test.** `TestInvalidMessageCostsInProportionToItsSize` counts allocated bytes, and fails on fc491c25 with 1.2 GB. [The shared entry](one-message-reader.md#cost) has the times.
