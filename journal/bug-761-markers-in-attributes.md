# Bug 761: markers in attributes, and approved cancellations, were paid

**Found by** an independent test of the bank's side (model-labelled). `<Header TstInd="true"/>`, `<BizSvc><Cd>TEST</Cd></BizSvc>` and `<Cancellation Status="Approved"/>` did not stop a payment.

**Cause.** A marker was read only from an element's own text, and any status of an order inside an element overrode that element's name.

**Fix.** Markers count as attributes, and `BizSvc` with its children. An element that is named like a report is excused only by its own value, such as `false`.

**Test.** `TestRefuseMarkersInAttributesAndChildren` failed before.

**Cost.** `<Rejection><Code>0</Code></Rejection>` is now refused. Importing the `Document` alone cures it.
