# 1125: one member's gateway list stopped payments between two others

**Found by** an independent test of instant payments (model-labelled). `alder.csv` had twelve silent addresses for Cedar. Once Cedar's gateways had each failed once, they came after those rows, and no payment reached them in 7 s.

**Cause.** Any file could list any member, and all rows formed one list.

**Fix.** A file with a member's name in the [registry](gateway-registry.md) is that member's own list: it lists no other member, and no other file lists that one. Other files serve the members without such a list, and take turns, so one false file puts at most one row before each true one.

**Test.** `TestFalseRowsCannotHideAMembersGateways` failed without the rule.

**Cost.** A file that has one member's name and lists other members must be split or renamed.
