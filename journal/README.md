# Design journal

One file for each key decision: the problem, the options with their numbers, what failed, and the wrong guesses. Figures here are those of their day; [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

| Subject | Entries |
|---|---|
| Protocol | [State, header and receipts](state-and-receipts.md), [votes, routes and the direct port](wire-design.md), [version 2](version-2-design.md), [broadcasting large blocks](block-broadcast.md), [spreading them between sites](block-spread.md), [previews](previews.md), [three vote paths](vote-path-comparison.md), [model check](model-check.md), [what reviews and independent writing found](spec-reviews.md) |
| Version 3 | [Positions](positions-type.md), [the window of references](reference-window.md), [the outbox on it](outbox-ledger.md), [segments in the SDK](sdk-positions.md), [slow groups](slow-groups.md), [the header check](segment-header-check.md), [the model](model-of-segments.md), [SHA-256 after vector code](sha256-vector-state.md), [scenario sites](scenario-sites.md), [segments](segments.md), [their cost](segment-cost.md), [in three sites](segments-in-three-sites.md), [where the time goes](where-the-time-goes.md), [without tracing](three-sites-without-tracing.md), [failover](failover.md), [recent proofs](recent-proofs.md), [bank latency](bank-latency.md), [scenario segments](scenario-segments.md) |
| Signer | [Group keys](group-keys.md), [record](signer-record.md), [failover](signer-failover.md), [cost](signer-cost.md), [clocks](signer-clocks.md), [stopping](signer-handover.md), [checking the view changes](view-change-model.md), [review](signer-and-outbox-review.md) |
| heron | [State](heron-state.md), [store](heron-store.md), [Ed25519](heron-ed25519.md), [network](heron-network.md), [memory](heron-memory.md), [runtime](heron-runtime.md), [CPU](heron-cpu.md), [vote grid](heron-vote-grid.md), [planted bugs](heron-planted-bugs.md), [dirty vector registers](heron-dirty-vector-registers.md), [ledger](heron-ledger.md), [segments](heron-segments.md), [streaming](heron-streaming.md), [snapshots](heron-snapshots.md), [syncer](heron-syncer.md), [capacity](heron-capacity.md) |
| coot | [State and import](coot-state-and-import.md), [store and memory](coot-store.md), [network](coot-network.md), [version 2 and overload](coot-version-2.md), [CPU and memory](coot-cpu-and-memory.md), [planted bugs](coot-planted-bugs.md), [version 3](coot-version-3.md), [segments](coot-segments.md), [joins and high loads](coot-load-and-joins.md) |
| teal | [State](teal-state.md), [storage](teal-storage.md), [signatures](teal-signatures.md), [network](teal-network.md), [votes and locks](teal-votes.md), [memory](teal-memory.md), [CPU](teal-cpu.md), [overload](teal-overload.md), [planted bugs](teal-planted-bugs.md), [epoch writes](teal-epoch-writes.md), [segments](teal-segments.md) |
| Banks and operators | [Outbox](outbox.md), [its file](outbox-store.md), [its delivery loop](outbox-delivery.md), [node failover](node-failover.md), [proved feed](proved-feed.md), [recent proofs](recent-proofs.md), [an hour's load](soak.md), [commands at scale](bank-commands-at-scale.md), [gateway](gateway.md), [instant payments](instant-payments.md), [its peers](gateway-peers.md), [its balances](gateway-balances.md), [its policy and configuration](gateway-policy.md), [payment files](payment-files.md), [dashboard](dashboard.md), [monitoring](monitoring.md), [credentials and drafts](credentials-and-drafts.md), [devnet processes](devnet-processes.md), [review of the tools](operator-review.md) |
| Testing | [Vectors](reference-vectors.md), [oracles for version 2](version-2-oracles.md), [conformance](conformance.md), [differential fuzzing](differential-fuzzing.md), [simulation](simulation.md), [scenario runner](scenario-runner.md), [history checker](history-checker.md), [fault campaigns](fault-campaigns.md), [independent check](independent-check.md) |
| Speed | [Version 2 at full size](version-2-measurements.md), [figures of 0.1.0](figures-0.1.0.md), [of 0.2.0 and 0.3.0](figures-0.2.0.md), [baseline](baseline.md), [the full network](full-network.md), [overload](overload.md), [the same in version 1](overload-version-1.md), [epoch writes](epoch-writes.md), [capacity](capacity.md), [growth](growth.md), [the archive](archive.md), [audits](audit-speed.md), [CometBFT](peer-comparison.md), [load generator](load-generator.md) |

## Bugs

[bugs.md](bugs.md) lists every bug that was found, with a file for each.
