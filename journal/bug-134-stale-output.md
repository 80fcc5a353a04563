# Bug 134: after a failed import, `--output` kept the previous file's rows

Found by an independent test of payment files and reports (model-labelled). After a timeout or a refused file, they said `settled`.

**Cause.** The command returned before writing if the payments had not been stored.

**Fix.** A valid file that ends without results has each row written as `unknown`. After any other error of `transfer import` or `transfer resume`, one deferred check renames earlier results to `FILE.previous-TIME` and leaves an empty file.

**Test.** `TestInterruptedAdmissionReplacesOutput`, `TestRefusedFileLeavesNoEarlierResultsInOutput`. `TestRefusedFileKeepsInputsAndUnrelatedOutput` guards against the fix itself.

**Cost.** Readers of results see a new status, `PDNG` in pacs.002, or an empty file. The user deletes the renamed files. A killed run still leaves the earlier results.

**Alternatives and mistakes.**

- `pending` would claim that the payments are stored.
- The first fix also wrote the rows of a refused file, with their misread amounts; the script of bug 109 showed that.
- Truncating would destroy the payment file if the two paths were swapped, so only a file that starts like results is touched, and it is kept.
- Renaming alone would make the next results a new file of mode 0600, which a reader in the group could not open.
- Renaming at the start would cover a kill, but the output would no longer be replaced atomically.
