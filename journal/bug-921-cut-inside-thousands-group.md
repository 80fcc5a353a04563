# Bug 921: a CSV file that was cut inside a thousands group paid a thousandth of the amount

Found in a review of the fix of [bug 110](bug-110-cut-csv.md) (model-labelled). `1.234,50`, cut to `1.23`, paid 1.23. Release 0.3.0 refused that cut in most files, and two cases of `TestRefuseEveryCutOfLastRow` had been weakened to admit it.

**Cause.** The rule took a last amount with all its decimals as complete. Below 1,000 its separator may also be a thousands separator.

| Option | Verdict |
|---|---|
| Refuse every such amount | Refuses `12.50` in an ordinary file without a last line end |
| Take the decimal separator from the delimiter alone | Pays `1,23` for `1,234.50` in a semicolon file, and has no answer for tabs |
| **Refuse it unless the separator is known** | Chosen |

**Fix.** The separator is known from `--decimal-separator`, or else from an earlier amount or a comma delimiter, with which `1.234,50` needs quotes, if no earlier amount has the other separator. A total excludes the cut as before. This departs from "a row's verdict never depends on other rows" for this one cell: without the earlier amounts, either ordinary semicolon files are refused or cut ones are paid.

**Cost.** A file with another delimiter and no last line end is refused if its last amount is the first with a point or a comma, and is below 1,000.

**What no rule can detect.** A comma-delimited `1.234.567` that is cut to `1.23` equals the ordinary file. The same holds for a file that changes its decimal separator in the row that is cut. Both need `--expected-total`, as a cut between two rows does. The first has an expected-failure test.

**Tests.** `TestLastAmountMayEndInsideAThousandsGroup`, and four cases of `TestRefuseEveryCutOfLastRow`, fail without the fix. `TestCutAtAnyBytePaysNoOtherTerms` has lost its exemption for amounts with all decimals.

**After 0.4.0.** A comma delimiter no longer shows the decimal separator, so the cut `1.234.567` is refused and its test is an ordinary one. An ordinary file is refused with it, if it has no last line end and its last amount is the first with decimals and is below 1,000. A file that changes its decimal separator in the row that is cut still needs a total, which may now [stand above the header](bug-1323-total-row-and-cut.md).
