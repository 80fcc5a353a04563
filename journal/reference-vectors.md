# Vectors that test the executable spec too

**Problem.** A generator that records whatever the executable spec answers turns each of its bugs into a vector. A list of rule ids beside each case shows nothing about how sharp the cases are.

**Choice.** Each case names the rule that must reject it, or the head, the finalized block or the proposal that must result, and generation fails on any other answer. Of about 750 such cases outside the encodings, one disagreed on the first run, and the expectation was wrong: a receipt link can land on a block far more than 64 slots back, because empty slots repeat its root. Edited encodings have no written expectation, since an edit can give another valid value; the codec passes the 1,865 public SSZ cases instead.

A rejected block is always followed by a valid sibling. That costs one block a case, and tests the clients' rollback, which a lone invalid block would not. For precedence, one block starts with a fault for 30 checks, and each case repairs the first.

**How sharp they are.** One-line mutants of the executable spec (a comparison made strict or loose, `&&` and `||` exchanged, a statement deleted) were run against the vectors.

| Vectors | Mutants that compile | Survivors |
|---|---|---|
| First set, with every rule id covered | 303 | 42 |
| With 11 more cases and 3 changed | 287 | 18 |

The second run leaves out 16 mutants: those of block building and topic parsing, which no vector reaches, and of receipt verification. Twelve of the first survivors were among those, and the added cases killed 12 others. Coverage by rule id was complete before them, and they still closed real gaps: ties between aggregates (visible only during a set change), a discarded waiting proof (visible only through divergence), a duplicate of member 0's key, and an index exactly at a bound. Of the 18 survivors, 5 are at limits too large for a vector (2^20 validators, 2^28 accounts, 32,768 pending groups), 3 are in FC-DIVERGE-3, which the runner excludes, 2 are in block building, and 8 change nothing that a runner outputs. This classification is model-labelled.

**Size.** Over-limit lists would be up to 75 MB each. Inputs are therefore written as repeated segments, and large cases repeat one key, which nodes do not check at genesis. All 2,249 cases take 0.7 MB.

**No caches.** Hashing of long lists and verification of many signatures are spread over the cores, because auditors replay 100,000-account states with this code. Neither keeps state between calls.
