# 1513: after one slow request verify listed intact files as damaged

**Found by** an independent test of the archive (model-labelled).

**How it showed.** After a request of 32 s, `archive verify URL` listed 10 of 11 intact files.

**Cause.** The fix of 1442 failed every request for a minute, and `VerifyFiles` recorded each error as damage.

**Fix.** The suspension is that of one file ([1514](bug-1514-silent-file-hides-archive.md)). A failure of the server, other than 404, puts the file in `unverified_files`, with the files that only it would prove. The exit status is still 1.

**Test.** `TestVerifyReportsASilentFileAsUnverifiedAndContinues` fails with the fix of 1514 alone. Its script passes.

**Cost.** One more field in `verify --json`.
