# Bug 338: the dashboard calls a pending payment unknown, and its results freeze

Found by an independent test of the dashboard in a browser (model-labelled). The tests are in `internal/dashboard/faults_test.go` and `tests/dashboard/refresh_test.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A pending transfer was unknown by its id | A search asked three nodes, and only the admitting nodes hold the transfer | If those have no answer, all nodes are asked at once. The sender's member alone would not do, since another member's node may have admitted it | `TestSearchFindsAPendingTransferOfAnyMember` |
| "Unknown" and "cannot answer" stayed | These cards lacked `canChange` | They refresh | `TestInconclusiveSearchResultRefreshes`, `TestOpenResultFollowsAPendingTransferThroughAnOutage` |
| A selected result stayed "included" | The script took the final answer's refresh interval and time, but skipped its section | A paused result keeps both | `TestResultUpdatesAfterItsSelectionEnds` |
| A hung gateway cost 30 s, and the page blamed the dashboard | The browser's timeout was 5 s | A user's search waits 4 s. Refreshes get the full time, and the page carries a longer timeout | `TestLookupDeadlinePrecedesTheBrowsersTimeout` |
| A gateway's 409 asked for a sender | The search had no syntax for it | `UETR sender INDEX` | `TestUETRSearchSelectsASender` |
| A rejected transfer seemed to answer for a UETR that another account had paid | The outbox does not follow the other account's member | The notice names the account, and the page refreshes | `TestRejectedTransferDoesNotAnswerForItsUETR` |
| `unverified` read "moved no money" (from the code) | A missing case | It has its own text | `TestUnverifiedPaymentIsExplainedAsSettled` |

A missing outbox file now has a plain message, checked in the outage test.

**Not fixed.** We guessed that the fix of bug 117 would list both transfers of the sixth row. On a devnet it did not: an outbox that has sent only for member 0 does not know member 1's transfer, so the page cannot show it. A gateway for all members knew both.

**Cost.** An open page for an unknown id sends every node one request every 2 s. A search page notices a hung dashboard after 14 s, or 44 s for a UETR, instead of 5 s. The 4 s limit relies on `Sec-Fetch-User`, which browsers send only to loopback and HTTPS.
