# Bug 409: the operator's documents contradicted the specification

**Found by** a comparison of the documents (model-labelled).

**How it showed.** Seven statements differed between two pages.

**Cause.** The manual simplified rules, or had not followed them.

**Fix.** No behavior changed.

| Page | Now says |
|---|---|
| architecture.md | A block is also signed if no client confirms or objects in time. A diverged node still serves finalized history to peers |
| runbooks.md | A signer without its record signs nothing twice, but counts as faulty until it has voted past its lost lock. Revocations and rotations apply at the head |
| promises.md | How its assumptions map to those of spec/proofs.md, and that progress needs a store for each lock, as the proof and the runbook already said |
| node.md | A gateway's token has a metric |
| README.md | The figures of benchmarks.md for memory in a stall |

**Test.** None: only text changed.

**Cost.** None.
