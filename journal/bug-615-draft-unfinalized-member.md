# Bug 615: a draft named a member whose index was not finalized

**Found by** code reading in an independent test of the operator's tools (model-labelled).

**How it showed.** On a mock chain, `remove-member`, `rotate-member-key` and `change-set --add` accepted a member that only the head had admitted. A reorg can give that index to another member.

**Cause.** `CheckDraft` checked only account indices.

**Fix.** It checks member indices too, also in `set-account-allowance`. The same suspicion about group ids was wrong: only an active group can be removed, and a group becomes active after its set change is finalized.

**Test.** `TestDraftRefusesAMemberIndexThatIsNotFinalized`, which failed before the fix.

**Cost.** Such a draft waits for the admission's finality. With a later `--nonce` it is a warning, like every check of a draft.
