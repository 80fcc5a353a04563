# 1012: repeating `transfer send` without `--uetr` pays again

Found by an independent comparison of the documents with the code (model-labelled).

A run without `--uetr` is a new payment, so a caller that repeats it after an unclear outcome pays twice.

**Cause.** Nothing but the UETR tells a repetition from a second, equal payment.

**Fix.** Each run stays a new order. It already printed its UETR before sending, and named it in every error but one, a failure to print the result. That now says how to repeat the order too, and the help states the rule.

**Test.** `TestUnprintedResultNamesTheUETRToRepeat`.
