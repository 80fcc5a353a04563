# Bug 502: one client's false statuses kept correct nodes syncing

Found by an independent test of the core (model-labelled).

**How it showed.** While one client announced heads that it did not serve, restarted nodes of the other two never became ready, and after an outage no block was made.

Every member runs every client, and one peer's claim counted for its member's whole stake. By SYNC-ROUND-5 such a test must now also hold without any one client. Requiring merely two clients among the claims was rejected, because one correct peer that is ahead for a moment would supply the second. The conformance case `sync/one_client_ahead` failed on all three clients before.

## heron

heron counted a member as ahead on the word of any one of its nodes. One function now applies SYNC-ROUND-5 to all four tests. `TestOneClientAloneNeitherKeepsNorMakesTheNodeSyncing` failed without it. The script passes for a restart with teal faulty and for an outage with coot faulty, as does the latter's control.

## coot

coot now applies SYNC-ROUND-5 in one function. An excluded peer that is used again comes last, and is skipped once a pass has imported, because a false head would otherwise take its member's only fetch. `TestOneClientsFalseHeadsStopNoNode` failed before. Both cases of the script pass, with all three clients and with coot under all three names. They recovered in 13 to 16 s at first, and in 6 to 8 s once a fetch ended at its first timeout.

## teal

teal counted a member as ahead if any one of its peers claimed so. Each such test now also has to hold with any one client disregarded. Test: `TestOneClientAloneCannotClaimABetterChain`, seen failing with the fix taken out. Both cases of the script pass; the controls were not run.
