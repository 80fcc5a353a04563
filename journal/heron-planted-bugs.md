# heron: ten planted bugs

**Question.** Would the vectors and the differential fuzzer notice a one-line consensus bug in heron?

Each bug was planted alone in a copy of the source. The copy ran `puddlewick conformance --case vectors`, and `puddlewick fuzz` with seed 1 for at most 15 s on 4 workers. The client's author chose the bugs before running either, and without reading the vectors' generator.

| Bug | Vector files that fail | Fuzzer: divergences / cases |
|---|---|---|
| SET-2: a quorum needs more than two thirds | bundle, credential, fork_choice, gossip, operation, record, transition | 33 / 1,400 |
| SET-2: the pending set needs no quorum | gossip, operation, record | 4 / 13,900 |
| STF-LEDGER-1: a transfer expires in its expiry slot | transition | 28 / 2,900 |
| STF-LEDGER-1: an inactive recipient is not checked | transition | 2 / 6,200 |
| STF-CERT-1: a certificate may be 33 slots old | fork_choice, transition | 2 / 8,500 |
| STF-CERT-8: promotion compares the source slot, not its boundary | fork_choice, gossip, operation | 21 / 7,300 |
| STF-EVIDENCE-5: only the first validator loses its stake | fork_choice, operation, transition | 20 / 7,900 |
| GOV-5: an approval may be repeated | operation | 2 / 7,900 |
| FC-HEAD-1: the last import wins a tie | fork_choice, gossip | 14 / 13,800 |
| FC-FINAL-2: a later proof with an equal boundary replaces the waiting one | fork_choice | **0** / 14,100 |

The vectors catch all ten, and the fuzzer nine. The one that it misses needs two waiting proofs with one boundary and different sources.

Neither found the real bugs of [heron-store.md](heron-store.md), which need a restart, a damaged disk or the API.
