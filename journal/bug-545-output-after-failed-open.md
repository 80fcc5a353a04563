# Bug 545: `--output` kept an earlier file's results if the outbox did not open

Found by an independent test of the files' fixes (model-labelled). The file still had `settled` rows after the failed import.

**Cause.** The command returned before the code that writes `unknown` results.

**Fix.** It writes them in that case too, but never over an input or the outbox.

**Test.** `TestImportReplacesOutputIfOutboxDoesNotOpen`.

**Cost.** None known. A failure before the payment file is accepted still leaves `--output` unchanged.
