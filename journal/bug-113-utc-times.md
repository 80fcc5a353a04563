# Bug 113: times in UTC applied on the wrong day

Found by an independent test of the bank-side leads (model-labelled). At UTC-12, a `FrTm` two minutes ahead was paid at once, and a `RjctTm` one minute ahead had expired.

**Cause.** The local date was joined to the time's own offset, and `BizPrcgDt` was compared as text.

**Fix.** A time is the instant that falls on the settlement date in `TZ`, and `BizPrcgDt` is converted. Where the other reading is as likely, the payment is refused.

**Test.** `TestTimesApplyOnTheLocalSettlementDate`.

**Cost.** A bank whose `TZ` is not the zone of its messages gets refusals for times near midnight.

**Alternatives and mistakes.** Moving every time would turn Berlin's `23:59:59Z` into a final `expired`, and pay a Tokyo deadline a day late on a host in UTC.
