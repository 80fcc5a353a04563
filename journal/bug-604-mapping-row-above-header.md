# Bug 604: the mapping file ignored rows above its header

An independent test of the bank's programs (model-labelled) gave the lead, which was then reproduced on a devnet. With `BBBBDEFF,3` above the header and `BBBBDEFF,2` below it, account 2 was paid. Below the header, the two rows are refused as a conflict.

**Cause.** Every line above the header counted as a title.

**Fix.** A line there with an identifier and an account refuses the mapping.

**Test.** `TestCheckMappingColumnsAndTitles`.

**Cost.** Every word of eight letters has the syntax of a BIC. The title `Accounts,2027` is exempt by its letter case, but `ACCOUNTS,2027` is refused.
