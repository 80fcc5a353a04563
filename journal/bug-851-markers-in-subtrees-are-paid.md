# Bug 851: markers inside AppHdr and in the message's attributes are paid

- **Found by** an independent test of the bank's side (model-labelled).
- **Symptom:** `transfer import` paid `<GrpHdr TstInd="true">`, `<BizSvc Code="TEST"/>` and ten like forms.
- **Cause:** an element that was read as a tree lost every attribute but `Ccy`, and bypassed the envelope's checks.
- **Fix:** trees keep their attributes and get those checks, except within `Rltd` and `SplmtryData`. A marker's rule applies to each value in its attributes and descendants.
- **Test:** `TestRefuseMarkersInEverySubtree`.
- **Cost:** one more walk of each transaction, not measured. Such an attribute on one transaction refuses the whole message.
