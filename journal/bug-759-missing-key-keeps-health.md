# Bug 759: health stayed 200 while a queued payment had no key

**Found by** an independent test of the bank's side (model-labelled). A gateway lacked a rotated key, could not send, and stayed in service.

**Cause.** Only a key that failed to sign started the outage that `CheckSigning` reports.

**Fix.** A missing key does too.

**Test.** `TestMissingKeyFailsCheckSigning` failed before.

**Cost.** One such account takes the gateway out of service, as a failing key does.
