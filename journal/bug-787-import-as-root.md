# Bug 787: `slashing-protection import` as root left a record that the signer could not open

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** In another user's directory, the import exited 0, and that user's signer exited with `permission denied`.

**Cause.** New files belong to the writer, as in bug 622.

**Fix.** As root, the import gives each directory and file that it creates the owner of its parent. Existing ones keep theirs.

**Test.** `TestImportAsRootGivesNewFilesTheOwnerOfTheirDirectory` failed before. It is skipped without root. The script passes.

**Cost.** None. An import that is killed can still leave files of root.
