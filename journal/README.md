# Design journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the wrong guesses. Its figures are those of its day; [the benchmarks](../docs/benchmarks.md) have the current ones. [Bugs](bugs.md) has a file for each bug that was found.

## The key decisions

Read these first, in this order.

| Question | Decision | Entry |
|---|---|---|
| How can 20,000 validators vote on every block? | A signer signs once with the sum of its group's keys, so 600 messages carry all votes. | [Group keys](group-keys.md) |
| How are those votes added up? | Members add their own, and rotating collectors add the members' sums. No particular node is needed. | [Three vote paths](vote-path-comparison.md) |
| Must a payment wait for an epoch? | No. A second vote finalizes each block, and epoch finality stays underneath for slow networks. | [Version 2](version-2-design.md) |
| Must it wait for a 6 s slot? | No. The slot's block is streamed in segments, because shorter slots overloaded the nodes. | [Segments](segments.md), [their cost](segment-cost.md), [where the time goes](where-the-time-goes.md) |
| What does a failed proposer cost? | About a second, since a backup polls the signers and continues its block. | [Failover](failover.md), [polls](polls.md) |
| What happens when CPU time runs out? | Proposers make fewer segments, down to one a slot. | [Overload](overload.md) |
| How do transfers reach a block? | They go directly to the next proposers, because gossip does not fit 600 nodes. Large blocks are pulled in parts. | [Wire design](wire-design.md), [large blocks](block-broadcast.md) |
| What keeps a signer from signing twice? | Its record on disk and a fence at its start, each without the other. | [The record](signer-record.md), [clocks](signer-clocks.md), [model check](model-check.md) |
| What keeps a payment from being made twice? | The ledger decides each UETR once. Proving its absence before sending raced, and failed in a stall. | [The window of references](reference-window.md), [the outbox on it](outbox-ledger.md) |
| Why need a bank not trust its node? | It proves each result, and reads whole blocks so that none can be omitted. | [Receipts](state-and-receipts.md), [the feed](proved-feed.md), [minimum positions](minimum-position.md) |
| How do two banks agree on an instant payment? | The payer asks first, and the outcome depends only on the message and the finalized chain. | [Instant payments](instant-payments.md) |
| Where do years of history go? | Into static files that verify against the genesis, so that nodes can prune. | [The archive](archive.md) |
| How do we know that it works? | A checker that shares no code with a client tests recorded histories under faults. | [History checker](history-checker.md), [independent check](independent-check.md) |

## All entries

| Subject | Entries |
|---|---|
| Protocol | [State, header and receipts](state-and-receipts.md), [votes, routes and the direct port](wire-design.md), [version 2](version-2-design.md), [broadcasting large blocks](block-broadcast.md), [spreading them between sites](block-spread.md), [previews](previews.md), [three vote paths](vote-path-comparison.md), [model check](model-check.md), [what reviews and independent writing found](spec-reviews.md) |
| Version 3 | [Positions](positions-type.md), [the window of references](reference-window.md), [the outbox on it](outbox-ledger.md), [segments in the SDK](sdk-positions.md), [slow groups](slow-groups.md), [the header check](segment-header-check.md), [the model](model-of-segments.md), [SHA-256 after vector code](sha256-vector-state.md), [scenario sites](scenario-sites.md), [segments](segments.md), [their cost](segment-cost.md), [in three sites](segments-in-three-sites.md), [where the time goes](where-the-time-goes.md), [without tracing](three-sites-without-tracing.md), [failover](failover.md), [polls](polls.md), [those in three sites](polls-in-three-sites.md), [each change alone](each-change-alone.md), [forwarding's feedback](forwarding-feedback.md), [TCP's initial window](tcp-initial-window.md), [recent proofs](recent-proofs.md), [bank latency](bank-latency.md), [scenario segments](scenario-segments.md) |
| Signer | [Group keys](group-keys.md), [record](signer-record.md), [failover](signer-failover.md), [cost](signer-cost.md), [clocks](signer-clocks.md), [stopping](signer-handover.md), [checking the view changes](view-change-model.md), [review](signer-and-outbox-review.md) |
| heron | [State](heron-state.md), [store](heron-store.md), [Ed25519](heron-ed25519.md), [network](heron-network.md), [memory](heron-memory.md), [runtime](heron-runtime.md), [CPU](heron-cpu.md), [vote grid](heron-vote-grid.md), [planted bugs](heron-planted-bugs.md), [dirty vector registers](heron-dirty-vector-registers.md), [ledger](heron-ledger.md), [segments](heron-segments.md), [streaming](heron-streaming.md), [snapshots](heron-snapshots.md), [syncer](heron-syncer.md), [capacity](heron-capacity.md), [bounded peers](heron-bounded-peers.md) |
| coot | [State and import](coot-state-and-import.md), [store and memory](coot-store.md), [network](coot-network.md), [version 2 and overload](coot-version-2.md), [CPU and memory](coot-cpu-and-memory.md), [planted bugs](coot-planted-bugs.md), [version 3](coot-version-3.md), [segments](coot-segments.md), [their cost](coot-segment-cost.md), [joins and high loads](coot-load-and-joins.md) |
| teal | [State](teal-state.md), [storage](teal-storage.md), [signatures](teal-signatures.md), [network](teal-network.md), [votes and locks](teal-votes.md), [memory](teal-memory.md), [CPU](teal-cpu.md), [overload](teal-overload.md), [planted bugs](teal-planted-bugs.md), [epoch writes](teal-epoch-writes.md), [segments](teal-segments.md) |
| Banks and operators | [Outbox](outbox.md), [its file](outbox-store.md), [its delivery loop](outbox-delivery.md), [node failover](node-failover.md), [hedging](hedging.md), [the cost of a submission](submit-cost.md), [proved feed](proved-feed.md), [recent proofs](recent-proofs.md), [an hour's load](soak.md), [commands at scale](bank-commands-at-scale.md), [gateway](gateway.md), [instant payments](instant-payments.md), [its peers](gateway-peers.md), [its balances](gateway-balances.md), [its policy and configuration](gateway-policy.md), [payment files](payment-files.md), [dashboard](dashboard.md), [monitoring](monitoring.md), [credentials and drafts](credentials-and-drafts.md), [devnet processes](devnet-processes.md), [review of the tools](operator-review.md), [a request against the chain's decision](outbox-decisions.md), [a shared queue](outbox-shared-queue.md), [a read's minimum position](minimum-position.md), [what is pruned](one-meaning-of-pruned.md), [CSV rows](csv-row-rule.md), [one reader for messages](one-message-reader.md), [the gateways' registry](gateway-registry.md), [what governance trusts](governance-trust.md) |
| Testing | [Vectors](reference-vectors.md), [oracles for version 2](version-2-oracles.md), [conformance](conformance.md), [differential fuzzing](differential-fuzzing.md), [simulation](simulation.md), [scenario runner](scenario-runner.md), [history checker](history-checker.md), [fault campaigns](fault-campaigns.md), [independent check](independent-check.md) |
| Speed | [Version 2 at full size](version-2-measurements.md), [figures of 0.1.0](figures-0.1.0.md), [of 0.2.0 and 0.3.0](figures-0.2.0.md), [of 0.4.0's development](figures-0.4.0-development.md), [of 0.4.0](figures-0.4.0.md), [baseline](baseline.md), [the full network](full-network.md), [overload](overload.md), [the same in version 1](overload-version-1.md), [epoch writes](epoch-writes.md), [capacity](capacity.md), [growth](growth.md), [the archive](archive.md), [audits](audit-speed.md), [CometBFT](peer-comparison.md), [load generator](load-generator.md) |
