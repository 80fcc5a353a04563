# Bug 211: a member that missed its key rotation never rejoined

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** A member whose nodes miss its key rotation never rejoins. They stay ready on a dead branch, acknowledge transfers and accept the old key's tokens.

Only a syncing node tried its next credential. A node in any state now presents it to the peer that refused, and dials that peer again. The conformance case `session/missed_key_rotation` failed on all three clients before. The scripts for a real network ran as copies that also sign the rotation with the next key (bug 214).

## heron

heron tried another credential only while syncing. It now remembers, for 1,024 peers, which credential each refused, presents the next one to that peer, and dials it again after a slot and a quarter. The direct port does not use that memory: a refusal there would never correct it. `TestReadyNodePresentsItsNextCredentialOnlyToThePeerThatRefused` failed without the fix. `key_rotation_strands_ready_nodes.py` and its control pass. In `rotation_strands_member.py`, with the other clients unfixed, heron rejoined and refused the old key's token.

## coot

coot tried its next credential only while syncing. It now remembers, for 1,024 peers, which credentials each has refused, presents the next to that peer, and dials it again. `TestRefusalChangesTheCredentialForThatPeerOnly` tests the new functions, so it could not run before; the conformance case `session/missed_key_rotation` is the test that shows the bug. `key_rotation_strands_ready_nodes.py` with its control, and `rotation_on_slow_link.py`, pass.

## teal

teal tried another credential only while syncing. It now remembers each peer's refusal, presents that peer the next credential in any state, and dials it again after half a slot. It heeds only peers that it dialled or had accepted. Test: `TestReadyNodePresentsItsNextCredentialToAPeerThatRefused`, seen failing with the fix taken out. Three scripts and their controls pass. The fourth failed its set-up, because a rotation now needs the new key's signature.
