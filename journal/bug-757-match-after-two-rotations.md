# Bug 757: after two rotations, a match accepted the wrong creditor

**Found by** an independent test of the bank's side (model-labelled). A second gateway with all three keys answered `settled` for a wrong creditor, and then `duplicate` for the right one.

**Cause.** The chain no longer names the middle key, and the fix of bug 128 let such a key only confirm, because 24 bits can match by chance.

**Fix.** If a listed key has those bits, the outbox downloads the transfer. The key that signed it is the account's, and decides. Without that evidence a match is still refused, and a payment stays `unverified`: neither answer invites a second credit or payment.

**Test.** The extended `TestDetailsAreComparedUnderRotatedKeys` failed before.

**Cost.** One block for each account with such a conflict. If the true key is missing, each listed key refuses a match wrongly with a chance of 1 in 16 million (computed).
