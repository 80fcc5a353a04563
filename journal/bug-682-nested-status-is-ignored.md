# Bug 682: a rejection whose value was nested in a header was paid

**Found by** an independent test of the bank's and the operator's tools (model-labelled). `<Error><Code>AM04</Code></Error>`, `<Status code="ERROR"/>` and `<Rejected/>` had no effect, although their flat forms were refused.

**Cause.** The fix of bug 519 compared a field's name only with its own text.

**Fix.** A status field's descendants and attributes belong to it. One that is named like `Code` or `Reason` must have the value of an order. Other text marks a report unless the field has such a value. A name that is itself a word for a rejection needs such a value, or `xsi:nil`.

**Test.** The ten reports in `TestRestrictEnvelopeWithNestedStatus` failed before.

**Cost.** An order with an empty `<Rejection/>` in its header is refused; importing its `Document` cures that.

**Rejected.** Requiring the value of an order in every descendant would refuse `<Status><Code>NEW</Code><Time>08:00</Time></Status>`.
