# Bug 671: a renewal kept a random serial, so one key had several

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After the first fix of bug 663, for a key with a credential of 0.2.0: a rotation admitted it again after its revocation; a renewed copy of an expired credential survived the revocation; `credential revoke FILE` failed after a rotation; and revoking the previous serial disconnected the node without `--revoke-key`.

**Cause.** The rest of the package assumes that every new credential for a key has the derived serial.

**Fix.** That fix is undone, and bug 663 has another.

**Test.** `TestRenewalOfARandomSerialSharesTheSerialOfTheNextKey`, which fails without the fix. The four reproductions pass.

**Cost.** See bug 663.
