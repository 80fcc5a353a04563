# Bug 755: a rejection with `xsi:nil` or `xsi:type` was paid

**Found by** an independent test of the bank's side (model-labelled). A header's `Rejection` or `Error` was ignored if any child was nil, and so was `xsi:type="Rejection"`.

**Cause.** The fix of bug 682 counted a nil element as the status of an order, passed that to its parent, and skipped the values of all `xsi` attributes.

**Fix.** Nil excuses only its own element's name and type. A type whose local name is a word like `Rejection` marks a report.

**Test.** `TestSchemaInstanceAttributesHideNoReport` failed before.

**Cost.** A `Rejection` element with only nil children is refused, as an empty one is.
