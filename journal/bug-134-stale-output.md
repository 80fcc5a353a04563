# Bug 134: after a timeout, `--output` kept the previous file's rows

Found by an independent test of payment files and reports (model-labelled). They said `settled`.

**Cause.** `runBatch` returned before writing if the payments had not been stored.

**Fix.** A run that ends without results writes each row as `unknown`.

**Test.** `TestInterruptedAdmissionReplacesOutput`.

**Cost.** Readers of results see a new status, `PDNG` in pacs.002.

**Alternatives and mistakes.** `pending` would claim that the payments are stored. The first fix also wrote the rows of a refused file, with their misread amounts; the script of bug 109 showed that. A refused file now leaves the output as it is.
