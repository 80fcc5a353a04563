# 1564: a name in ISO-8859-2 was taken for UTF-8

Found by an independent test of the changed readers (model-labelled). A correct message with a non-ASCII id and no UETR was refused if a name had `SPÓŁKA`. The fix of [1501](bug-1501-resaved-id-after-trimming.md) had caused it.

**Cause.** `ÓŁ` is D3 A3, which is valid UTF-8, and any one such text marked the file as re-saved.

**Fix.** Only the four ids from which a UETR is derived count. Saving the file as UTF-8 changes the UETR only through them.

**Test.** `TestOnlyAnIDMarksAMessageAsResaved` fails without the fix. It also requires the refusal of each re-saved id, with and without a namespace prefix.

**Limit.** An id whose own bytes are valid in both encodings has two readings, and stays refused.

**Cost.** Under a legacy declaration, each tag's name is compared with four names.
