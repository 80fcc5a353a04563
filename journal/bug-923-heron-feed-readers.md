# Bug 923: unread feed pages took too much of heron's memory

**How it showed.** On a loaded machine, the conformance case `hostile/api_feed_readers` saw heron's resident memory grow from 47 to 310 MiB, against a limit of 256 MiB of growth. The case passed in the other runs.

**Cause.** A request built its page, and only then asked the response budget for room. So the budget bounded the pages that were kept, but each of the 300 requests still read up to 64 blocks and grew a page of 2.5 MB, only to discard it. By inference, a starved garbage collector then fell behind; the 310 MiB were not reproduced.

**Fix.** A request first reserves room for its largest possible page, from the blocks' transfer counts. One that has to wait has read nothing (`TestFeedRequestWithoutRoomReadsNoBlock`).

| That case, three alternating runs | Peak resident MiB | CPU time, s |
|---|---|---|
| Before | 92, 93, 93 | 3.1, 2.6, 2.6 |
| After | 67, 69, 69 | 0.9, 0.8, 0.9 |

**Cost.** A page with few of the member's transfers reserves more than it uses until it is written.
