# 1122: a balance lacked a settled payment

Found by an independent test of instant payments (model-labelled).

**Cause.** That of [1101](bug-1101-balance-after-restart.md).

**Fix.** That of 1101.

**Test.** That of 1101. It has no script of its own.

**Cost.** That of 1101.
