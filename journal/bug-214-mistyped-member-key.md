# Bug 214: a mistyped member key stopped finality for good

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** Finality stops for good after one mistyped digit in a large member's `rotate-member-key`.

**Cause.** Nothing showed that anybody held the new key.

**Fix.** On a real network, `governance submit` refuses a rotation that the new key has not signed. The file's format and the protocol are unchanged, so an operation that is posted to a node directly is not checked. A checksum in the printed key would have kept the procedure unchanged, but would not catch a wrong key.

**Test.** `TestRotationNeedsSignatureByNewKey` failed before. In the script the rotation is refused and finality goes on.

**Cost.** One more signature: `governance sign FILE --member-key next.key --member INDEX`. Scripts that rotate a key on a real network need that step too.
