# 1506: the remedy for a title disabled a column

Found by an independent test of the changed readers (model-labelled). `Date;<yesterday>` was refused with the advice `--ignore-column Date`, which also paid a row whose `date` was in 30 days. The fix of [1246](bug-1246-conditions-above-header.md) had caused it.

**Cause.** Titles and columns had the same names in that option.

**Fix.** A title is named `title:LABEL`. A line number was rejected: in a daily job, it would disable whatever is on that line.

**Test.** `TestTitleAndColumnAreIgnoredSeparately` follows the advice, and fails without the fix. The finder's script does not recognize the new advice, so a copy with a wider pattern was run too.

**Cost.** None. No release has the earlier form.
