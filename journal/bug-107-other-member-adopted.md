# Bug 107: another member's accounts were taken for the bank's own

Found by an independent test of the outbox and the gateway (model-labelled).

## How it showed

After one refused request with another member's sender, or one false `member` from a node, `/v1/matches` said `settled` for money that the bank never received, also after a restart.

## Cause

Admission followed the sender's member before it had found the key, and `repairTip` followed a node's unproved word. Every member that was ever followed counted as own, and any transfer that was not outgoing counted as incoming.

## Fix

A member is followed only if it is configured or the sender's key was found, and it comes from the proved owners. With `Options.Members`, a payment is incoming only if it is finalized and its proved recipient belongs to them. The conversion of a format 2 file keeps only the members that were configured, and derives the others from its sending accounts.

## Test

Both cases of `TestOtherMemberIsNeverAdopted` in `sdk/outbox` fail without the fix. The three scripts pass.

## Cost

A command with a new outbox and no key of the sender says "no private key" for a settled payment, where it used to report the result.
