# Test oracles for version 2 and the grid

## Problem

Three clients were about to implement a second protocol version and a new vote path at the same time, from the text alone. Aggregation had no vectors, and its conformance cases checked only that a node did not publish too early.

## Decisions

**Two shapes of one container.** `Genesis` and `StateCore` gained trailing fields. Separate Go types for each version would have doubled `State`, the manifest, the anchor and the bundle, and every function that takes one. A marker field in the struct tells `protocol/ssz` where the base shape ends, and the decoder reads the first offset. The TypeScript verifier declares two ordinary containers for an unrelated library, and gets the same roots.

**Version 1 is pinned by its old vectors.** The 584 released cases of the files `transition`, `operation`, `genesis`, `record`, `bundle`, `receipt`, `credential`, `ed25519` and `bls` were run unchanged through the new code, and gave the same results.

**Grid vectors show decisions, and conformance cases show delivery.**

| Option | Why not, or why |
|---|---|
| Only conformance cases | Real time cannot tell a flush after 10 ticks from one after 11, and they cannot be fuzzed |
| Vectors with every frame that a node sends | The choice of links is partly random |
| Vectors with certificates, bans, offenders and answers to sum requests | Chosen. A flush shows as the certificate that it completes, so its time can be checked to 20 ms |

Where the specification leaves a choice, such as when a node verifies a term that it does not need, the cases avoid it. [vectors.md](../spec/vectors.md) lists these.

**Ed25519 batches of more than 350 items,** with repeated and related keys. The clients use their vector arithmetic only for large batches, so small cases did not reach it.

## What they found

| Oracle | In | Finding |
|---|---|---|
| Writing PROOF-8 as code | specification | A retired set can sign handoffs of its own up to any set number, so comparing numbers is not enough. The rule got its third condition |
| Fuzzer | heron | A sum request that got no answer used up the link's one answer in that slot (GRID-SUM-1). A vector has it now |
| Fuzzer | teal | The same, if the first request had found only an invalid vote |
| Fuzzer | coot | A flush whose only new vote was invalid did not restart the wait (GRID-FLUSH-2) |
| Fuzzer | coot | Tested a block's certificate for being the highest before finality had removed the previous one, and ended with none (FC-CERT-2). One case in 139,500; a vector has it now |
| Conformance | heron | Accepted `010` and `1` in the configuration file, as a number and a boolean (NODE-FLAGS-1) |
| Conformance | coot | Answered 400 instead of 429 to too many operations |

## Wrong guesses

- The fuzzer expected a relayed sum to be dropped when no frame had opened its finalize round. Two clients had opened that round for their request timer, which the specification allows. The generator now avoids the situation.
- The fuzzer reported that teal banned links too early. With six own links and five members the node is not a collector in every slot, and teal had correctly verified a sum in order to relay it. The generator now stays below that size.
- `sync/slow_record` first had one peer, and passed on builds that had the defect: they waited for the record before they asked for blocks. With a second peer that serves the blocks, it fails on those builds of all three clients.
- The schema check demanded a JSON body in responses to `HEAD`.

## Not measured

The mutation study of [reference-vectors.md](reference-vectors.md) was not repeated for the new rules. The `member` cases were written after their defects were known, and the released clients cannot run them, because they have the older wire version. Most of these cases have therefore never been seen to fail.
