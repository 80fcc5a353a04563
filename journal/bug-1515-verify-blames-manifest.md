# 1515: verify blamed the manifest for forged files

**Found by** an independent test of the archive (model-labelled).

**How it showed.** With a false `set_number` in two records, `damaged_files` had only `manifest`, and one of the files was named nowhere.

**Cause.** A `set_number` above the manifest's handoffs was taken as true, and reported once.

**Fix.** The file is forged if its record verifies under a known set, whose root covers the number, or if a later file has a valid record. Otherwise the manifest is blamed, and each such file is listed as unverified.

**Test.** `TestVerifyNamesEachFileWithAFalseSetNumber` fails without the fix. Its script passes. A last record that is altered further cannot be told from one of a later set without a node: the file is named, but `manifest` is too (`TestVerifyDoesNotBlameTheManifestForAForgedLastRecord`, an expected failure).

**Cost.** One hash of each known set, for each such record.
