# Bug 540: a time applied on the day before the message was created

Found by an independent test of the files' fixes (model-labelled). Without `IntrBkSttlmDt`, a `FrTm` settled 14 hours early and a `RjctTm` expired.

**Cause.** The date of `CreDtTm` in `TZ` was combined with the time's own offset.

**Fix.** The time is its first occurrence from `CreDtTm` on, if that is on the day of creation in a zone that the message or the bank names, and else the last one before it.

**Test.** `TestTimesWithoutSettlementDateApplyOnTheCreationDate`.

**Cost.** If the zones disagree, the time is refused as ambiguous until its later reading (see bug 564).
