# Bug 520: a cut mapping file paid another member

Found by an independent test of the bank's programs (model-labelled). Account `123`, cut to `12`, was paid.

**Cause.** As in bug 110.

**Fix.** A last row without a line end is refused if it ends in an account, a short BIC or a clearing member id.

**Test.** `TestRefuseCutMapping`.

**Cost.** Such a mapping file needs a final line end, also at a gateway's start.

**Alternatives and mistakes.** The first fix covered only the account, but a BIC that has lost its branch names the head office.
