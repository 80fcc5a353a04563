# Bug 314: parallel uploads on one HTTP/2 connection hang the gateway

**Found by** an independent design review (model-labelled). Eight files of 4.8 MB, sent with `curl --parallel`, got no answer for ten minutes, and then 400.

**Cause.** A large file waits for one of four permits with its body unread. A stream's receive window was as large as the connection's, so one waiting file blocked those that held the permits. The fixed ten-minute timeout also counted the wait, let a dead upload keep its permit, and was reported as an invalid file.

**Fix.** The connection's window exceeds those of its 250 streams together. An upload times out only if less than 64 KiB arrives in 30 s, never while it waits, and gets 503. Answering 429 in place of the wait would have failed callers that work today over HTTP/1.1, and spooling needs disk space.

**Tests.** `TestWaitingUploadsNeitherBlockTheirConnectionNorTimeOut` and `TestUploadTimesOutOnlyWithoutProgress`. Both failed before.

**Cost.** An HTTP/2 upload moves 128 KiB in each round trip, not 1 MiB. A caller's connection can buffer 31 MiB; the body of a request without a token is discarded at once. An upload that pauses for 30 s must be repeated.
