# 1423: the answer to a repeated message got 404

**Found by** an independent test of the bank's side (model-labelled). A camt.056 was repeated after 5 s, and answered 3 s later. The answer got 404, and the sender 503.

**Cause.** The inbox removed the entry at the first request's deadline, while the second waited on it. Payments and returns were not affected, because their removal time follows from the message.

**Fix.** Each request for an undecided entry extends its removal time to its own.

**Test.** `TestRepeatedMessageCanBeAnsweredUntilItsOwnDeadline` failed without the fix.

**Cost.** One more timer for a repeated message.
