# Bug 505: a rotation in an orphaned block stranded its member

Found by an independent test of the core (model-labelled).

**How it showed.** A member whose own branch had its key rotation presented a credential that nobody else accepted, and stayed ready on that branch.

The rule for [bug 211](bug-211-missed-key-rotation.md) covers it, because it tries each credential in turn.

## heron

heron's fix of bug 211 goes through the file in a cycle, so it also returns to the earlier credential, and needed no change. Its test now checks that too. The script and its control pass.

## coot

The fix of bug 211 wraps around to the earlier credential, which `TestRefusalChangesTheCredentialForThatPeerOnly` checks, so coot needed no further change. The script and its control pass.

## teal

The fix of bug 211 covers this in teal, because its choice for a peer wraps around to the earlier credential, as that test checks. The script passes; its control was not run.
