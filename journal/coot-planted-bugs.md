# coot: ten planted consensus bugs

Each bug is one changed line in a scratch copy. The vectors are all of `spec/vectors`. The fuzzer ran once for each, with seed 1, two workers and 20 s (2,700 to 9,200 cases on a loaded machine); it stops early after about 20 divergences.

| Bug | Failing vectors | Fuzzer divergences |
|---|---|---|
| Expiry compares with `>=` | 1 | 24 |
| The recipient's member may be inactive | 1 | 4 |
| A quorum needs more than two thirds | 24 | 23 |
| The pending set is not needed for a quorum | 5 | 3 |
| Promotion uses `source.slot`, not its boundary | 28 | 20 |
| A certificate may be 33 slots old | 2 | 2 |
| A conviction keeps the last validator's stake | 16 | 20 |
| Inactive members count towards the approval threshold | 25 | 17 |
| The last imported block wins a tie | 3 | 3 |
| A later proof with the same boundary replaces the waiting one | 1 | **0** |

The vectors catch all ten, three of them with a single case. The fuzzer catches nine in 20 s. The last needs two proofs with one boundary and different missing sources, and then the import of one source.
