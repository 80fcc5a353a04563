# 1732: the reference lacked a change of GRID-FLUSH-2 (partly fixed)

**Found by** `make test-differential`, and by an independent test of the clients (model-labelled).

**How it showed.** All three clients made a certificate a step before the reference.

**Cause.** The specification and the clients got the flush with the last expected group, and `reference/grid` did not.

**Fix.** The reference has the rule. A ban can also complete the expected groups, by removing one. The rule does not say whether that causes a flush, and teal differs from the others there, so generated cases now avoid it. Only the time of a flush depends on it. That makes the fuzzer weaker, so the bug stays open until the rule is settled and `isSilent` is removed from the generator.

**Test.** `puddlewick fuzz --kinds grid`. It cost nothing.
