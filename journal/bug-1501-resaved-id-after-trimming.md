# 1501: a re-saved file was still paid twice

Found by an independent test of the changed readers (model-labelled). An ISO-8859-1 message without a UETR was paid again as UTF-8 if its id ended with `à`, or also had a character reference. It is the rest of [1252](bug-1252-resaved-file-paid-twice.md).

**Cause.** The check encoded the parsed id again, to guess its bytes. Trimming had removed the second byte of `à`, and a reference had added a byte.

**Fix.** `utf8Detector` sees the bytes before their conversion. If any text between two tags is UTF-8 and not ASCII, each UETR that is derived from a non-ASCII id is restricted. No UETR or digest changes. Asking whether the whole file is UTF-8 was rejected: one later edit in the declared encoding would hide the change.

**Test.** `TestResavedMessageIsNoNewPayment` has nine more ids. It and `TestDeclaredEncodingRestrictsOnlyADerivedUETR` fail without the fix.

**Cost.** UTF-8 in any other text of a legacy file, such as a name, also restricts those payments. The remedy is to convert the file and declare UTF-8. [The times](csv-row-rule.md#corrections) include this change.
