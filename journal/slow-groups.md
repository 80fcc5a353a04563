# Slow groups in version 3

**The problem.** The schedule skips a group that is missing from four consecutive certificates. In version 2 the next builder collects the votes for its parent again at five sixths of the slot, so a member whose votes take seconds is still counted. With segments, the parent of a slot's first segment is made moments before the slot ends. A member that is slower than the segment interval would be in no certificate, and would lose its slots. `finality/slow-site.yaml` forbids that.

| Option | Verdict |
|---|---|
| Count a group if any certificate of the slot has it | Useless: each is built at the quorum, so a slow group is in none |
| Leave the end of each slot empty, so that the last segment's votes are complete | Adds the slow member's delay to every payment that arrives then |
| Let the first segment include the certificate of the previous slot's first segment, in place of its parent's | Signers that are locked on the last segment would refuse it |
| A heartbeat that each group signs | 600 more signatures a slot, and it shows that a group is alive, not that it votes |
| A new body field with a second certificate | Works, but gives `BlockBody` a second shape, and changes the depth of no branch only by luck (7 fields of 8) |
| A second element in `certificates` | Chosen |

**The chosen rule** is STF-CERT-9. The second certificate only feeds `missed`, `participation` and the signers of a set change. The list is hashed with the limit 2 only if it has two elements, so every earlier body keeps its root, and a body's root still needs no version.

A first guess was that the state must remember the previous slot's first segment, to check that the certificate is for it. It need not: a quorum for any earlier position of that slot, under the same sets, shows who votes. So no state was added.

**Cost.** At most one more aggregate check a slot, about 1 ms, and only when the builder finds a signer that the parent's certificate lacks. With one segment a slot it never occurs.
