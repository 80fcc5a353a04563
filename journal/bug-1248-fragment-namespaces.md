# 1248: a valid file was refused for its size

Found by an independent test of payment files (model-labelled). With `xsi:type` attributes, 3 transactions passed and 300 were refused as a possible report.

**Cause.** The concurrent decoders of fragments had not seen the enclosing namespace declarations.

**Fix.** The scanner keeps the declarations in scope, and resolves the prefixes that a fragment's decoder leaves. Deleting the concurrent decoders was rejected: on two cores, a large file takes half its CPU time to read.

**Test.** `TestVerdictOnAttributesDoesNotDependOnFileSize` fails on fc491c25. [The shared entry](one-message-reader.md#cost) has the cost.
