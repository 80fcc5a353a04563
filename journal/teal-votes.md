# teal: the vote grid and the node's locks

All figures come from a shared 32-core machine at load averages of 40 to 700, so wall times are upper bounds.

## A block's validity depended on gossip

The vote pool held a sum of verified aggregates as verified, and cached a key at infinity as verified. The transition skipped a certificate that the pool held. So two nodes could judge one block differently.

| Option | Outcome |
|---|---|
| Keep the shortcut and add the missing checks to the pool | Not built: validity would still rest on two implementations of one rule |
| The transition knows nothing of the pool, and the pool calls the transition's verifier | Chosen |

## One mutex

One mutex covered imports, builds, confirmations and an fsync, and every vote needed it. Version 2 has two rounds of votes in a slot, both on the path to finality. The node is now several services that each own their state. The ledger ends each update by publishing an immutable view, and the vote pool reads only that view. The pool has no I/O and no clock, so the vectors drive the code that a node runs.

On 12 nodes of 4 members with 2 s slots, each block was final within its slot. The block round took about 11 ms and the finalize round about 9 ms, with 4 pairings a slot in the pool.

State snapshots are still written under the ledger's lock. They can delay an import, but not a vote.

## Links while the address book fills

Each new entry can change the two nodes that GRID-LINK-1 selects of a member, and the first version dialled every change at once. Now a member with two outbound connections gets further dials only when its selection has lasted a slot. A failed link is still replaced at once. A unit test covers the delay; the number of handshakes on a large network was not measured.

## Wrong guesses

- A round that had only a timer counted as known, so a relayed sum could start it. The differential fuzzer found that in one of 7,800 cases.
- Three of 110 simulation seeds failed NET-STATUS-3. The node was right: the simulation's adapter did not order statuses as a session's writer does.

## Capacity

One run of the `capacity` suite at 50,000 transfers/s, at a load average of 163, finalized 19,221 a second. The busiest core was at 39%, so the run does not show the node's limit. A transfer cost 19.2 µs of CPU time, and anonymous memory peaked at 188 MiB. Signatures were 28% of the profile, the collector about 12%, and whole-block reads for feeds 8%. The feeds' block cache and the collector's headroom of two blocks followed; their gain was not measured.
