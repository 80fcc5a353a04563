# Bug 801: stalled uploads use up the API of heron and teal (open)

**Found by** an independent test of the core (model-labelled).

**How it showed.** One source opened 2,100 uploads without a body. Another's upload was closed, and 1 of its 20 submissions was served.

**Cause,** by reading. Both limit bytes for each source, but not running requests (API-LIMIT-2).

A fix for heron was not finished, and there is no test.
