# Bug 680: a dropped payment, sent again as listed, settled after its deadline

**Found by** an independent test of the bank's and the operator's tools (model-labelled). `transfer resume` listed a pacs.008 payment that 0.2.0 had dropped (bug 135). Sent with the listed fields, it settled after its `RjctTm`, and the original message then gave `unverified`.

**Cause.** The list omitted the stored expiry, and whether the payment had business details.

**Fix.** A line has `expiry_slot` and `has_details=true` where they apply. The error says to import the original message, or else to pass the expiry.

**Test.** `TestDroppedPaymentIsListedWithExpiryAndDetails` failed before.

**Cost.** Two more fields at the end of a line. The outbox does not enforce the dropped expiry: an order without one is a new decision of the bank.
