# Bug 223: callers without a token locked others out

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** Callers without a token lock token holders out of heron's and teal's API.

By API-LIMIT-2 only an authorized request now protects a connection, and a 401 closes it without waiting for the body. The conformance case `api/unauthorized_upload` failed on all three clients before.

## heron

heron protected a connection from the first byte of a request, and net/http waited for the body after a 401. A connection now counts as idle until its request is authorized, and a refusal closes it. The node still reads for up to a second after the answer, since a close with unread data could discard it. `TestUploadWithoutATokenDoesNotProtectItsConnection` failed without the fix. The script and its control pass, with 200 of 200 requests on heron. The older test of the connection table now marks its requests as authorized.

## coot

coot protected a connection only after authorization, so it could not be locked out. It did wait for the declared body before it sent a 401; it now answers at once with `Connection: close`. `TestSyncingNodeJudgesNoToken` checks that header, and failed before. The script and its control pass.

## teal

teal protected every connection with a request in progress, and waited for the body of a refused one. Only an authenticated request now protects its connection, and a refused one is answered at once and closed. Test: `TestUnauthorizedRequestIsAnsweredWithoutItsBody`, seen failing with the fix taken out. The scripts and their controls pass.
