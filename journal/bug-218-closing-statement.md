# Bug 218: a removed member's closing statement omitted payments

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** A removed member's closing statement omits settled payments.

Its nodes were cut off when the removal was imported. By CRED-6 they may now fetch blocks until 8 slots after it is finalized, and may do nothing else. That shows them up to 8 further blocks. The conformance case `session/departing_peer` failed on all three clients before.

## heron

heron dropped a removed member's nodes as soon as its head had the removal. It now keeps them as departing peers (CRED-6). Gossipsub's peer filter does not remove a peer from a mesh, so heron also resets that peer's gossip streams. The test is the conformance case `session/departing_peer`, which passes; there is no unit test. The script passes, with the network's closing balance.

## coot

coot closed a removed member's sessions as soon as its head had the removal. Such a peer is now in a state of its own, in which it gets statuses and responses only, until 8 slots after the removal is finalized. The conformance case `session/departing_peer` is its test. The script and its control pass.

## teal

teal disconnected a removed member at its next check of credentials. It now keeps such a peer for statuses and requests until eight slots after the removal is final. Test: `TestRemovedMemberDepartsEightSlotsAfterFinality`, seen failing with the fix taken out. The scripts and their controls pass.
