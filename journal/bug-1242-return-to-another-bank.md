# 1242: a return was paid to another bank than it named

Found by an independent test of payment files (model-labelled). Two banks had paid one UETR. A pacs.004 with the second one's `InstdAgt` and amount was paid to the first, because the path had that `sender`.

**Cause.** The reader of returns read no agent, and nothing of the original but its UETR.

**Fix.** [The shared reader](one-message-reader.md) resolves `InstgAgt` and `InstdAgt`, and both gateways compare their members with those of the return's accounts. Comparing accounts was rejected: a mapping has one account for a bank, and a return goes to whichever has paid. The returning gateway also compares `OrgnlIntrBkSttlmAmt`. A refusal is a 400, which uses up no number.

**Limit.** The chain lacks the original's `EndToEndId`, so that is not compared. A return without agents or an original amount follows its path.

**Test.** `TestReturnMustNameTheOriginalsBanksAndAmount` fails on fc491c25.

**Cost.** An agent that a return names must be in both banks' mapping files. [The shared entry](one-message-reader.md#cost) has the times.
