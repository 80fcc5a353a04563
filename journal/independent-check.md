# The independent check

The authors of a system test what they thought of. This check was made by somebody who wrote none of it: a list of the promises with the test of each, trials by hand where there was none, new fault scenarios, a rolling upgrade, and a judgement of every changed test.

## What is promised, and what tests it

`group/name` is a conformance case, which runs on each client. A name ending in `.yaml` is a scenario. [docs/promises.md](../docs/promises.md) has the checker's rules, and `TestPlantedViolationIsCaught` shows that they can fail.

| Promise | Test |
|---|---|
| P1 to P5; one final result for each transfer; money is conserved | The history checker, in every scenario |
| Separately written clients with identical states | `TestSourcesFollowImportRule`, the vectors, `lockstep.yaml`, `make test-differential` |
| F1 | `one-client-bug/*.yaml`, `gossip/divergence` |
| F2 | `join.yaml`, `join-two-boot-nodes.yaml`, `hostile/gossip_future_blocks` |
| F3 | `stall-*.yaml`, `sync/stall_disk` |
| An acknowledged transfer survives a crash | `transfers/durability`, `crashes-without-resubmission.yaml`, `separate-machines/power-loss.yaml` |
| A UETR is paid once, also after a restore | `TestRandomSchedulesNeverPayTwice`, `TestRestoreFromABackupAtEachStage` |
| Receipts verify offline; queries trust no node | `TestReceiptsVerifyAfterSetChangesAndAStall`, `TestQueriesDoNotTrustTheNode` |
| A payment file is checked whole; the feed has no gap | `TestImportIsCheckedWholeAndSafeToRepeat`, `TestFeedResumesOnAnotherNodeWithoutGapOrRepeat` |
| No data without a credential or a token | `session/no_credential`, `session/revocation`, `api/tokens`, `direct/refusals` |
| A signer is safe without its record, and can move | `TestRestartsWithIntactOldAndEmptyDisks`, `TestSlashingProtectionMovesRecordAndNeverLowersIt`, `lost-disks.yaml` |
| Damage gives an error or a resync | `damaged-disks.yaml` |
| Launch, governance, installation | `TestLaunchPayAdmitAndRemove`, `make test-install` |
| A rolling upgrade keeps data and finality | `make test-upgrade` |

Joining, stalls and disks, sentence by sentence:

| Promise | Test on a running node |
|---|---|
| One command joins; it finds more peers | `TestEveryClientSyncsFromEveryOther`, `session/discovery`; by hand with the commands of the manual |
| It verifies handoffs, proof and chunks, retries elsewhere and names the server | `join/forged_*`, `join/wrong_*`, `join/foreign_checkpoint`, `join/stalling_server` |
| Chunks come from several peers in parallel | Only by hand |
| A pin; a bundle from a file or a URL | `join/right_pin`, `join/wrong_pin`, `join/bundle`; by hand with an exported bundle |
| While syncing: 503, nothing for signers, no subscription | `join/checkpoint`, the P4 check |
| Phase, progress and time left in the log and the API | Only by hand |
| The same after lost peers, a pause or an old disk | `api/syncing`, `sync/pause`, `sync/behind`, `lost-disks.yaml` |
| A node that is far behind jumps and keeps its held transfers | It had none. Now `join/held_transfers` |
| An interrupted join resumes | `join/interrupted` |
| The holding area is bounded | `hostile/gossip_orphan_blocks` |
| Servers serve fifty joiners and keep their duties | `request/fifty_joiners`, `join.yaml` |
| They encode a checkpoint once and share bandwidth fairly | None found, and not measured |
| A joiner serves the chunks that it has verified | It had none. Now `join/serves_chunks` |
| Backfill is verified; until then history is unavailable | `join/backfill`, `join/forged_backfill` |
| Limits are exported and kept | `program/metrics`, `hostile/*` |
| Unfinalized history is on disk; restarts and deep reorgs | `sync/stall`, `sync/stall_disk`, `sync/deep_reorg` |
| Dead branches are pruned without finality | Only by hand |
| A full pool gives a retryable error and drops nothing | `transfers/pool_full` |
| A pruned node says so | `sync/retention`; by hand through the command line |
| CPU time does not grow in a stall; joiners move p99 by less than 5% | No scenario expects either. `report.json` has `cpu_growth_ratio` |

## Trials by hand

Six nodes with stake and six without, 1 s slots, 100,000 accounts, each trial with each client.

| Trial | Result |
|---|---|
| The stall runbook, after 190 slots with half of the signers down | `doctor` names the stall. `transfer resume` had its final results 3.6 s after the signers started. The dashboard step was left to `make test-browser` |
| A node holds the only copy of a transfer, and is down for 190 slots | It jumps, and the transfer settles without being resent |
| A bundle from a file and from a URL; a right pin | Ready within 4 s |
| A truncated bundle; a wrong or malformed pin | Exit status 1 with the cause. The store that refused a wrong pin then accepts the right one |
| A synced node restarts, and its bundle's URL answers 404 | Exit status 1. The manual now says to remove the flag |
| A pin for an epoch that is not finalized yet | **Defect**, in all three: it waits in the phase `blocks`, and no log line named the pin. Changed in fde5b92, 4806376 and 4b0199f; the trial was not repeated |
| Four orphaned blocks, 76 slots later in the same stall | teal had deleted them. heron deletes only above 64 branches. **Defect:** coot had no such rule. Added in 4806376; the trial was not repeated |
| Three joiners, servers limited to 100 kB/s, killed after 19 s | All were ready within 50 s, after asking six peers at once. They open so many requests that a chunk takes longer than the 5 s timeout, so coot and teal replayed instead, and heron made no progress until they had stopped asking. The default rate is 1,000 times higher |

## New scenarios

`scenarios/independent/` has new seeds and other combinations of faults. Their limits were written before the first run. With `--nodes 10` and 1 s slots, each passed at its first run:

| Scenario | Transfers | Unresolved | p99 to finality |
|---|---|---|---|
| `full-network.yaml` | 44,619 | 0 | 38.4 s |
| `parts-crashes.yaml` | 210,427 | 0 | 31.6 s |
| `parts-dishonest.yaml` | 201,163 | 0 | 6.6 s |

At its full size, `full-network.yaml` **failed** at `9c9068a`. P1 to P5 held and each of 247,071 transfers had one right result, but only 5 of slots 112 to 122 had a block on the final chain, where 90% must. The machine, which also ran a 170-node network, stayed overloaded from the partition's end at slot 70 until about slot 148. A node accepted 133 aggregates a slot instead of 20 to 34, ignored 156 and received 384 duplicates, and had 0.6 reorgs a slot. BLS took heron 99 and teal 120 ms a slot instead of 48, and garbage collection took coot 68 instead of 8 ([overload.md](overload.md)). The check must be repeated after that is fixed.

## The rolling upgrade

A node that silently discarded its old store would sync again within a second, and a check at the end would pass. So the test reads each new program's first answers. For held transfers it pauses every signer: without blocks, only the old store can make a transfer `pending`. With a planted deletion of the store, it fails at the first node.

From c60a902, which has no broadcast in parts, the upgrade of six nodes and signers took 44 slots. All 140 slots had a block, and 74,600 transfers settled with a p99 of 5.0 s, although a third of the blocks had 1,500 transfers. That was to ab012df; the run to 3c246fd gave the same counts and 5.1 s.

## Changed tests

| Change | Judgement |
|---|---|
| c78afa4: a clock step excuses one head answer of a syncing node | **Less strict than it had to be.** The false alarm needs a node that was syncing before the step. The rule also excused a ready node that the step sent to syncing and that then answered, which is what API-READY-1 forbids; its own test had that shape. Corrected in c6f7851 |
| 471ff5a: a new value in `TestKeyDerivationIsStable` | As strict. Transport keys changed on purpose, and existing devnets read them from files. It now also pins an account key, which they derive at each use and which did not change |
| `cpu_ms_per_slot` leaves out joiners | Right: the target is for a node with its signer, and joiners have none. Their memory still counts |
| `cpu_ms_per_slot` divides by slots instead of samples | Right, although it can only lower the figure: a late sample holds the CPU time of the missed ones |
| Parallel replay, cached checkpoints in the P3 check, the split of the measures | The same conditions |
| `standard-load.yaml` retains two epochs instead of a large devnet's eight | The same load and limits, and a new limit on bans. Its cost figures are for nodes that prune |
| The network runs at a lower priority than the runner | As strict: load, probes and faults are more punctual |
| 3c574e7: `--assume-synced` in `program/configuration` | As strict about its rules. The old case failed a correct node that started slowly (SYNC-ROUND-2), which `sync/stale_head` tests |
| The clients' simulation, store and pool tests | New signatures, two tighter bounds, and one more expected snapshot in coot, where it is intended |
