# Bug 801 in heron: stalled uploads used up the API

**How it showed.** One source opened 2,100 uploads without a body. Another's upload was closed, and 1 of its 20 submissions was served.

**Cause.** heron limited each source's bytes, but not its running requests (API-LIMIT-2). A connection with a running request is never idle, so none could be evicted.

**Fix.** A member or, without tokens, a source may run requests on a quarter of the connections, and gets 429 beyond that. That alone would still shut out a well-behaved program at the same address, so beyond an eighth an upload's body must arrive within 250 ms.

**Tests.** `TestStalledUploadsLeaveRoomForOtherRequests`, and the conformance case `member/stalled_uploads`.

**What remains.** Without tokens, enough different sources can still fill the table.
