# 1421: a stored payment got 400

Found by an independent test of the gateways (model-labelled). A node answered with the code `foreign_cursor` while the others were unreachable.

**Cause.** A node's code was taken as it came, also if it was one of the SDK's own verdicts.

**Fix.** Decoding a `Code` renames those five, in a response and in an item error.

**Test.** `TestNodeCannotSendACodeOfTheSDK` failed before. The script passes.

**Cost.** None.
