# Bug 995: an outbox that was behind signed finalized nonces again

**How it showed.** At 50,000 transfers a second, with the banks 71 s behind, a node answered `nonce_reused` for over a hundred consecutive nonces of one account. No payment was paid twice: those nonces were final.

**Cause.** A resubmission that a node reports as final makes the outbox read that sender's history, by the feed's hints. The chain had moved on since the last full read, so the hints jumped over unread blocks. The block that they led to also had later transfers of another sender. Those looked like decisions after a gap, so that sender's queue was derived again without them, and each remaining payment moved to a lower nonce.

**Fix.** The repair first reads every block up to the account's position. Hints then serve only history that was really skipped.

**Test.** `TestRepairOfOneAccountDoesNotChangeTheTransfersOfAnother` signed 7 transfers for 4 payments before the fix. The overloaded run was not repeated, so it is an inference that this was its cause.
