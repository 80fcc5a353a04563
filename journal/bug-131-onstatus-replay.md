# Bug 131: `OnStatus` repeated old results at every `Open`

Found by an independent test of the bank-side leads (model-labelled). Three payments gave nine final results after two restarts.

**Cause.** The replay of the file used the same observer as new results.

**Fix.** Nothing is reported until the file is loaded.

**Test.** `TestOpenReportsNoEarlierResult`.

**Cost.** A result that another process stored while this one was closed is not reported. After a crash the latest results can still come twice, because results are not fsynced.
