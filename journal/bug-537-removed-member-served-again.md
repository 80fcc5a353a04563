# Bug 537: a removed member got the current chain from a node that had synced

Found by an independent test of the readiness fixes (model-labelled).

**How it showed.** Its nodes advanced by 60 slots after its removal, as others restarted with empty stores.

The fix of bug 218 counted its 8 slots from when the process first saw the removal. CRED-6 now applies only while the node stays ready.

## heron

heron started the 8 slots from any finalized state in which the member was active, including the genesis state of a syncing node. It now does so only while ready, and each change of the sync state ends them. `TestRemovedMemberDepartsOnlyWhileTheNodeStaysReady` failed without the fix. With `--client heron`, `removed_member_gets_later_chain.py` and its control pass: the removed member's nodes stay at slot 38. The cost: a node that stops being ready, however briefly, disconnects its departing peers.

## coot

coot started the 8 slots whenever its finalized state first showed the removal, also in a sync from genesis. It now serves departing peers only while it is ready, and forgets all deadlines when a period of readiness ends, even if it was syncing only between two checks. `TestRemovedMemberIsServedOnlyWithinOnePeriodOfReadiness` fails without the fix. `removed_member_gets_later_chain.py --client coot` and its control pass: the removed nodes stay at slot 38. Cost: a node that returns to syncing ends the 8 slots early.

## teal

teal started the eight slots whenever it finalized a removal, and checked its peers only once a slot. It now serves a departing peer only within one period of readiness, and checks its peers as soon as the head removes a member. Test: `TestRemovedMemberDepartsEightSlotsAfterFinality`, seen failing with the fix taken out. The script passes; its control was not run.
