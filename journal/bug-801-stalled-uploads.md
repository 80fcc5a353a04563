# Bug 801: stalled uploads used up teal's API

**Found by** an independent test of the core (model-labelled). heron had it too, and has [its own entry](bug-801-heron-stalled-uploads.md).

**How it showed.** One source opened 2,100 uploads without a body. Another's upload was closed, and 1 of its 20 submissions was served.

**Cause.** teal limited the bytes of each source, but not its running requests (API-LIMIT-2), so one source could hold every connection.

**Fix.** A member, or without tokens a source, has at most 512 running requests. A further one closes that owner's oldest stalled upload, so a bank that leaks connections does not lock itself out.

**Test.** The test in `clients/teal/internal/api` failed without the fix. The conformance case `member/stalled_uploads` passes.
