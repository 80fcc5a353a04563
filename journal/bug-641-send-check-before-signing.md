# Bug 641: a transfer was submitted long after its send check

**Found by** an independent test of the bank's side (model-labelled). A device signed 3,000 rows between the check and the submission. One of them was first submitted 34 slots after another account's transfer with its UETR was final, and both settled.

**Cause.** The check's age was tested when a batch was taken, not when it was sent. The fix of bug 560 had moved a device's signing before that test, so the script passed already. Signing with keys in memory, the write of the transaction that took the batch, and any pause of the process still came after it.

**Fix.** A batch carries the time of its check, which is tested again directly before the request. An expired batch is taken again, which repeats the check and applies cancellations. The next batch has a quarter of the size, so that slow signing cannot expire every one.

**Tests.** `TestSendCheckExpiresBetweenSigningAndSubmission` paid twice before. `TestPaymentIsCancelledWhileItsDeviceSigns` covers the device, and passed before.

**Cost.** A batch whose check expires during its signing is signed again, unless a device signed it.

**Rejected, and what remains.** A second test on the loop would itself return only after a write. No check covers a delay within the request, including its connection's handshake. That stays so on protocol versions 1 and 2. In version 3 a transfer may arrive at any time, because the ledger ignores it ([outbox-ledger.md](outbox-ledger.md)): `TestDelayedSubmissionSettlesOnce`, which paid twice on version 2, pays once.
