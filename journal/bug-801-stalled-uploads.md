# Bug 801: stalled uploads used up teal's API

**Found by** an independent test of the core (model-labelled). heron had it too, and has [its own entry](bug-801-heron-stalled-uploads.md).

**How it showed.** One source opened 2,100 uploads without a body. Another's upload was closed, and 1 of its 20 submissions was served.

**Cause.** teal limited the bytes of each source, but not its running requests (API-LIMIT-2), so one source could hold every connection.

**Fix.** A member, or without tokens a source, has at most 512 running requests. A further one closes that owner's oldest stalled upload, so a bank that leaks connections does not lock itself out.

**Test.** The test in `clients/teal/internal/api` failed without the fix. The conformance case `member/stalled_uploads` passes.

**A second cause.** It showed once more on overloaded cores. A closed upload's connection stayed in the set of 2,048, as an active one, until its handler ran. If the handlers fell behind, those filled the set, and each new connection closed an idle one of another source. The eviction now removes the connection at once (`TestEvictedUploadsLeaveRoomForIdleConnections`). That this was the cause in that run is an inference from the code.
