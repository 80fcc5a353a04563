# 1583: a re-saved file with a non-ascii sender is paid twice

Found by an independent test of the changed readers (model-labelled). It is the rest of [1252](bug-1252-resaved-file-paid-twice.md), and refutes [1564](bug-1564-latin2-name-as-utf8.md)'s claim that only four ids can change the UETR.

**Steps.** Map two IBANs to accounts. Import an ISO-8859-1 pacs.008 with ASCII ids, no UETR, those IBANs in `DbtrAcct` and `CdtrAcct`, and this agent:

```xml
<DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Prtry>Verbund Süd</Prtry></ClrSysId><MmbId>37040044</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
```

Save the file as UTF-8 without changing its declaration, and import it again. It is paid again, with exit status 0. With `Verbund Sued` it is not.

**Promise.** It is safe to repeat an import, and a derived UETR is the same in every run (I1, I17).

**Cause.** `deriveUETR` also hashes `getSenderIdentifier`, which has the free text of `Prtry` and `MmbId`. That need not be in the mapping if an IBAN is. Neither `dependsOnEncoding` nor `derivationElements` includes it.

**0.4.0** has it.

**Fix.** `deriveUETR` sets `dependsOnEncoding` from the very text that it hashes, and `derivationElements` has the elements of the sender. The copy is restricted as in 1252, so no UETR changes, and an outbox that has either form reports its result.

**Test.** `TestResavedSenderIsNoNewPayment` fails without the fix for six senders, and has the UETRs of both forms from before it. Its script passes.

**Cost.** Under a legacy declaration, each tag's name is compared with eight names instead of four. The limit of 1564 now covers every BIC, IBAN and clearing member id too.
