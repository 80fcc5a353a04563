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

**Version 3.** The same kind of mutants, with two more (`IsAfter` reversed, and `GetSlot` replaced by the encoded integer), were run on the lines that version 3 changed. Of 269 that compile, 31 survived, although every rule id was covered and every written expectation had held on the first run. Five new cases and two changed ones killed 6. Three of those 6 used a position as a slot, in a rule that version 3 does not mention: an operation's expiry, the age of a cached certificate, and a preview's slot. Of the other 25, 16 are in code that the runner does not call (building blocks, bundles and links; `Replay`), 7 change no output, and 2 were in the choice of a round's expected groups. Seven later cases kill 8 of 9 mutants of that choice; the ninth changes no output, since a finalize round's position is after every block's. This classification is model-labelled.

Of the 3,348 cases of 4fd8e116, 28 now give another result, each by a rule of version 3: 20 encodings whose list limits grew, 4 ids of senders above 2^32, 2 blocks at slot 2^40 - 1, and 2 in which version 3 was the unsupported one.

The fuzzer's first 77,000 cases with version 3 gave two findings, both older than it. One client overwrote its recent roots when asked for a proposal below its head's slot; the first three attempts at a vector passed on that client, because the fault needs a slot above 64. And all three clients disagreed with the executable spec, which lacked the exception of GOSSIP-OPERATION-2 for approvals that a key rotation has invalidated. Each now has a vector.

**Size.** Over-limit lists would be up to 75 MB each. Inputs are therefore written as repeated segments, and large cases repeat one key, which nodes do not check at genesis. All 2,249 cases take 0.7 MB.

**No caches.** Hashing of long lists and verification of many signatures are spread over the cores, because auditors replay 100,000-account states with this code. Neither keeps state between calls.
