# 1568: an unknown label was taken for a value

Found by an independent test of the changed readers (model-labelled). `Count;Prepared by` above `5;Alice` was not checked, and the correct `Currency;Bank` above `EUR;Alder` was refused.

**Cause.** A label took any unknown text beside it for its value, in preference to the cell below.

**Fix.** It takes the cell below if that has the form of its value, and the text beside it is a word and no currency.

**Test.** `TestUnknownLabelIsNoValueInARowOfLabels` fails without the fix.

**Cost.** `Count;five` above a line that starts with a number is now checked against that number.
