# 1504: a character reference in an id refused a valid file

Found by an independent test of the changed readers (model-labelled). A correct ISO-8859-1 message with `&#321;` in an id was refused, even with a UETR. The fix of [1252](bug-1252-resaved-file-paid-twice.md) had caused it.

**Cause.** The check took an id that the declared encoding lacks for damage, and ran for every transaction.

**Fix.** That of [1501](bug-1501-resaved-id-after-trimming.md). A reference is ASCII in the input, and only a derived UETR is restricted.

**Test.** `TestDeclaredEncodingRestrictsOnlyADerivedUETR` fails without the fix. It replaces the mutation of `TestEveryEntryPointRefusesEveryMutation` that required a refusal in spite of a UETR.

**Cost.** A re-saved message with a UETR is read with garbled ids, as in 0.4.0. Its UETR is still paid once.
