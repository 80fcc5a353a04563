# 1245: statements booked each instant claim

Found by an independent test of the messages (model-labelled).

**Cause.** That of [1123](bug-1123-statements-book-claims.md).

**Fix.** That of 1123.

**Test.** That of 1123. It has no script of its own.

**Cost.** That of 1123.
