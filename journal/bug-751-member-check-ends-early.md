# Bug 751: a key of no account ended the check of `--member` for good

**Found by** a review of the fix of bug 688 (model-labelled), and reproduced in a test. A gateway that started before its key was finalized kept a mistyped `--member`, and so served another member's incoming payments.

**Cause.** The check ended once a current state had none of the keys.

**Fix.** It repeats each minute until an account has one, and ends the gateway if that is another member's.

**Test.** `TestMemberCheckRefusesAKeyThatIsFinalizedLater` failed before.

**Cost.** Until then, the gateway downloads every account once a minute.

**Rejected.** Refusing queries meanwhile would stop a gateway that only receives, or whose rotation is pending. With a key that no account ever gets, `--member` therefore stays unchecked.
