# Polls and the slot's end on 600 nodes

**The questions,** which one machine cannot answer, since it cannot run 600 nodes at the full segment rate:

1. After a site's loss, do polls reach a quorum through the remaining links, how long does one take, and do backups poll beside working proposers in a burst?
2. Against 0.4.0 on the same hosts, what are the p99 of the standard load, a burst, a lost site with and without a burst, and 7,000 transfers a second?
3. With an MTU of 1,500, does the larger initial window help, or does a builder's burst of copies lose packets?
4. Do the existing fault scenarios still pass with polls, each on idle cores? The development machine had none.

## The method

It is that of [benchmarks.md](../docs/benchmarks.md#600-nodes-in-three-sites), which has the final runs. Every recording passed `scenario check` and an independent replay of the balances.

## Polls

A poll got its quorum in 101 to 110 ms in all twelve selections of the final runs, and in 222 ms at 7,000 transfers a second. In their 75 slots before a loss, 15 of them in a burst, nobody polled. At 7,000 a second, backups replaced two late proposers in the 19 slots of the first two recordings below.

## Three earlier recordings

These were on two other sets of hosts, with no run of 0.4.0 beside them.

| Commit | Stolen time | Standard load | Burst | Loss | Loss in a burst | 7,000/s |
|---|---|---|---|---|---|---|
| `7e4d8165`: polls, late votes, earlier flush | 7 to 11% | 1.07 | 1.28 | 1.70 | 2.39 | 6.10 |
| `a0e7931c`: coot's Ed25519 in assembly | not read | | | | | 5.86 |
| `345b4b7e`: hedging, fewer collections, forwarding feedback; still with assembly | 6 to 8% | 0.77 | | | | 1.96 |

The miss of 1.07 s was one proposer on a slow host: its slot had 71% of the slowest 1%. Profiles at 7,000 a second showed a quarter to a third of a node's time in garbage collection and page faults, which led to the clients' larger headroom.

## The fault scenarios

At `8df907d5`, each on eight idle cores: 24 files unchanged, 12 more with 30 nodes in 10 members, and 18 generated ones. All but two passed.

- `crashes.yaml` missed its delay of 12 slots with 20.6, in both runs. So did both runs of `e62ab9f8`. With 10 members, signers have only their own nodes, and its pauses then probably stop half of the stake. One run also broke P4: a node became ready without the first block after two empty slots, which is [bug 401](bug-401-first-answer-exemptions.md).
- `finality/one-client-forges.yaml` missed its share of slots that are final in time once, and passed once ([polls.md](polls.md#what-it-costs)).

`finality/failed-proposals.yaml` passed, but with a p99 of 2.5 s and 13 view changes, against 2.0 s and 6 before (one run each).

## An MTU of 1,500

One run each at `99af043e`, in this order, on hosts that lost 4% of their time; the banks' machine lost 11 to 33%. The p99 in a burst was 1.99 s with the initial window of 128, 2.19 s without it, and 2.66 s with 0.4.0. The standard load had 0.76, 0.77 and 0.79 s. So the builder's burst of copies did no harm, and one run does not separate the window's gain from noise. Lost packets were not counted.
