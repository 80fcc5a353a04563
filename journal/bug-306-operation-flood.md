# Bug 306: invalid operations held teal's lock

Found by an independent test of the nodes (model-labelled).

**How it showed.** Invalid operations by gossip hold teal's lock, and leave it 20 slots behind.

GOSSIP-OPERATION-6 now keeps their checks from delaying imports.

## teal

teal checked an operation's keys under the ledger's lock, and did not count failures. The keys are now checked first and the result cached. Each member's operations, and the API's, are validated one at a time, and a member's are dropped after four failures in a slot. Test: `TestFailedOperationsAreLimitedForEachMemberAndSlot`, seen failing with the fix taken out. The scripts and their controls pass. Cost: a dropped valid operation waits for its next publication.
