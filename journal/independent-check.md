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

At its full size, `full-network.yaml` **failed** at `9c9068a`. P1 to P5 held and each of 247,071 transfers had one right result, but only 5 of slots 112 to 122 had a block on the final chain, where 90% must. The machine, which also ran a 170-node network, stayed overloaded from the partition's end at slot 70 until about slot 148. A node accepted 133 aggregates a slot instead of 20 to 34, ignored 156 and received 384 duplicates, and had 0.6 reorgs a slot. BLS took heron 99 and teal 120 ms a slot instead of 48, and garbage collection took coot 68 instead of 8 ([overload-version-1.md](overload-version-1.md)). The check must be repeated after that is fixed.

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

## Wire and protocol version 2

A second check, model-labelled, by a model that wrote none of the changes since a84a956. The runs used the programs of 2b20d00 unless stated, once each, on a busy machine and with at most 12 nodes and 3 joiners. "Case" means a conformance case; 55 of them, the vectors included, passed on each client.

### The known faults

| Fault in a84a956 | How it was checked | Result |
|---|---|---|
| One member forges finality | `TestForeignNodesCannotObtainAVote`; `faulty-members.yaml` with 4 members and 2 s slots | No vote on foreign nodes' word. The scenario passed with 66 forged votes, 1,331 forged responses and 39,874 transfers |
| A finalized payment on two disks | 10 of 12 nodes killed, and later the other two wiped | Nothing was finalized meanwhile, and the signers logged why. Afterwards the payment settled once |
| Members with one client | `member init`, `genesis assemble` | Refused without a flag; the stake is named |
| Retired sets | Cases `member/retired_set*`, `member/own_handoffs_with_pin`; `TestRetiredSetCannotProveAnotherChain` | Refused. Offline, a pin does not cover a receipt for an earlier slot |
| Stale nodes, or the first peer, decide readiness | Cases `member/quarter_of_the_stake`, `member/first_peer` | The node stays syncing |
| Keys that cancel | The original three inputs; the vectors `*/cancelling_keys/*` | All clients accept the block. The old gossip steps no longer exist, so only the grid's vectors cover them |
| A damaged outbox | One bit in a UETR; 500 random bits | An error; 176 errors, 324 harmless, no paid UETR counted as new |
| A copy of an outbox in use | 210 copies at three speeds | All correct. The file now has 1 MB instead of 8, so fewer copies overlap a write |
| Small-order keys | Three governance commands; case `version/weak_keys` | Refused. A version 1 block may still contain such a transfer |
| The feed omits or inserts | The SDK's feed tests | Items come from proved blocks |
| Files that must not pay | The 14 original files and 7 variants; JPY and EUE | Each is refused or expires where it should. A reused UETR with other details is refused. `InstrForCdtrAgt` `HOLD`, which addresses the creditor's bank, is accepted |
| Misleading answers | A rejected payment, a killed `send --json`, a repeat with the node down, bad cursors, an unissued serial, a statement's mode | Status 3; the UETR is printed; `settled`; 400 on all clients; refused; 0600 |
| A mistyped id, an unfinalized recipient, a forgotten fsync error, private addresses in routes | `TestSearch`, case `transfers/unfinalized_recipient`, `TestFirstFailureIsLatched`, `TestRoutes` | Pass, with the right assertions |
| Secrets in logged URLs | Each client's test of its bundle errors | Pass |
| Quotas by node key | Cases `member/*`, `transfers/stale_limit`, `api/tokens`; the vectors for allowances | Pass |
| API memory and connections | 300 feed readers; 6,000 idle connections; 3,000 event streams; stalled uploads; 2,500 descriptors | At most 62 MiB for the readers (1,369 before) and 127 MiB in any case; no exit. Without tokens all callers share one budget: beside stalled uploads or readers, heron and coot answered a batch with 429, and teal left three requests unanswered for 2 s |
| An empty store after a key rotation; a dead URL beside pruned nodes; `feed --follow` in an outage | The original scripts | All clients rejoin; the payments settle; the follower waits |

### New faults

1. **One member kept a restarted network syncing.** SYNC-ROUND-2 waited while most *ready* members announced a higher horizon. After an outage no correct member is ready, so one faulty member was that majority. All three clients stayed syncing for the 45 s observed, against 4 s without the false horizon. The condition now applies only near a recent certificate, and `member/false_horizon` passes on all three.
2. **A node could reorder an outbox's payments.** The outbox adopted unsigned transfers from a node's queue if they matched queued payments, and later signed them: three payments settled with the nonces 2, 1 and 0. About 20 payments have enough orders for a collision of the 8-byte `previous_hash`, which would pay one twice (inferred; no collision was computed). Since a4ee6bf another order needs a signature, and the reproduction passes.
3. **An unproved feed page admitted a paid UETR for another account.** With a new outbox file and a node that omitted the item, it settled again. Since a4ee6bf a new file reads the proved history, and the reproduction passes. A file that was merely behind, such as a restored backup, still trusted the page. That was [fixed after this check](outbox-delivery.md#a-file-that-is-behind).
4. SYNC-FETCH-2 let a peer prolong a fetch with known blocks. No client was affected (`member/repeated_blocks`), and the rule now requires progress.

Read, and left as they are:

- A quarter of the stake can vouch for a stale head in a stall, although the other promises tolerate a third. Assumption A4 of docs/promises.md says so.
- A member can choose false keys that sort first in GRID-LINK-1. That delays a new node's links to members of which it has no confirmed entry.
- Anyone who reaches a port can displace unauthenticated connections (NET-TRANSPORT-1).

### Changed tests

| Change | Judgement |
|---|---|
| `scenarios/` | As strict. No expectation, seed or load changed. The files pin the former block size, so they do not test the new default. `dishonest.yaml` and `stalls.yaml` have their original lengths |
| The checker's new checks of statuses, stale heads, records and feeds; the finality delay less one slot in version 2 | Stricter |
| A stale head is a violation only while a ready node has the newer block | The old check was wrong: in generated scenarios 7116 and 7124 every node with the block was killed, and SYNC-ROUND-2 (b) lets the others become ready. **The replacement exempted too much**: a holder that is syncing, holders that restart in turn, and a holder of only some of the missing blocks. All three are violations again |
| Unproved answers of a node that lies to banks are exempt | Right: what a bank accepts as proved is still checked |
| A vote for a forged block is exempt if one of the signer's nodes lied | **Wider than it had to be**: one lying client must not obtain a vote. Narrowed in ad9c73d |
| The simulation's checks | Stricter: a quarter of the stake, finality in each slot, and the grid's frames. The timeouts are unchanged. Seeds now select among 11 profiles instead of 8 |
| heron's `maxVoteBytesPerSlot`, from 5,120 to 16,666 | **A higher limit for a different structure.** It is the bound for two rounds and eight nodes, and the highest value in 11 seeds was 10,254. The check of the window's span, which is what detects growth in a stall, is unchanged |
| The upgrade test | **Less strict.** It replaces thirds instead of single processes and declares partitions, because the wire versions refuse each other. It gains the protocol upgrade, joiners and an old outbox. It no longer compares `earliest_slot` before and after a replacement, although it still reads an old receipt at once |
| The fuzzer's generator gets 800 cases instead of 300 | Comparable: twice the kinds, and 13 required situations instead of 5 |
| The conformance test builds the programs instead of skipping | Stricter |
| 43 test functions are gone | Judged mostly by name: they were renamed, or tested removed code such as vote gossip and stream wrappers |

## Protocol version 3

A third check, model-labelled, by a model that wrote none of the code. It recorded what clients sent and got back while processes failed under load, and tested each record offline. Its checker imports nothing of the project: it decodes the blocks and replays the ledger, the window of references included, from the specification. The recorder and that checker were scripts for this check, and are not in the repository. The power-loss test is, in `tests/promises`.

Each run had 12 nodes and signers of four members, all three clients, four gateways and an archive export. The clients were banks on the node API, the SDK's outbox, the commands, the gateways' callers and an event stream of each node. Nodes, signers, gateways and the export were killed, paused, cut off and restarted at random times within a slot, and many faults were aimed at the head's proposer. Some nodes and signers, and the gateways, also lost their data or got an old copy. Commands were killed too, and their outboxes deleted or restored.

### The promises

| Promise | What the record must show |
|---|---|
| P1 | Each block that anyone called finalized, and each for which a quorum signed, is on one chain. No node's finalized position falls unless its disk was lost |
| P2 | Each finalized header, event and checkpoint has that chain's state root |
| P3 | One signature of each kind for a position. A signer's blocks in a slot form one chain, and so do its votes |
| P4 | A node's first head after a start or a pause is within two slots of the finalized block |
| P5 | A quorum had signed before any answer said "finalized" |
| One final result; an acknowledged transfer is kept | Each status equals the replay and stays final. The transfer is finalized, also if its bank never resends it |
| A UETR is paid once | One deciding transfer, also when two gateways and two outboxes send it from four accounts at once, or repeat it later. Only a sender with other terms gets a conflict |
| A gateway's 200, 404 and matches; exit statuses; time limits; a file's order | Each agrees with the chain |
| A slot is never given in part (API-ID-2) | A slot is labelled finalized only when it is closed, and with all of its segments |
| Feeds and `/v1/incoming` omit nothing | Each page equals the replay, from cursors inside a slot or a block, at any node, and after a kill |
| Statements, balances and receipts | Each equals the replay, also for a period that ends in the present slot |
| Events | Finalized positions rise, and `chain_reorg` precedes exactly the heads that do not descend from the last |
| Pruning and the archive | History is served or refused with 410, never skipped, and kept for its period. The archive's files equal the chain, and pass `verify` and `audit` |
| Recovery | No process exits by itself. After the faults every node finalizes, and every bank has its results |

Eighteen errors were planted in a copy of a record, one at a time: a second payment, a lost transfer, a forked slot, a missing segment, a missing feed item and so on. The checker found each.

### The runs

Each ran once, for 150 to 420 s of faults, on a busy machine. Default epochs would have pruned nothing in that time, so five runs have slots of 2 or 3 s and epochs of 2 or 4 slots. The segment interval was always the default. At `134991f6`:

| Run | Slot | Faults | Segments | Transfers | Violations |
|---|---|---|---|---|---|
| Default settings, and a change of the validator set | 6 s | 88 | 730 | 108,383 | 0 |
| Frequent faults; most banks have only their own nodes, which prune, and the archive | 3 s | 67 | 306 | 62,892 | 0 |
| The same banks, and half of the stake cut off for 20 slots at a time | 2 s | 45 | 235 | 82,468 | 0 |
| A dishonest member, clock steps and a member's key rotation | 3 s | 57 | 455 | 86,194 | 0 |
| Two outboxes import the same 10,000 UETRs from different accounts, five times | 3 s | 23 | 289 | 90,673 | 0 |
| Power loss, with default settings | 6 s | 44 | 415 | 77,569 | 0 |
| Power loss, also during pruning and checkpoint syncs | 3 s | 68 | 404 | 86,756 | 0 |

Together they made 5.9 million comparisons, and had 76 view changes and 320 shutdowns of a file system. Of 127,082 UETRs, 52,257 were given to several accounts. The ledger ignored 6,842 of the outboxes' transfers as `unchecked`, and no UETR was decided twice.

| Other check at `134991f6` | Result |
|---|---|
| The power-loss test with seed 100: 15 losses of a member and 15 of the network | Passed: 468 shutdowns, 685 finalized segments, 88,455 acknowledged transfers, 5,557 accepted payments and 15,123 signatures |
| `make test-gateway-faults SEED=100` | Passed, with 11,506 messages |
| The reproductions of bugs 105, 722, 786, 801, 860, 870, 901, 902, 903, 907, 908, 909 and 911 | None shows its bug |

The clients then changed how they forward transfers after a view change, so the check was repeated at `9ccce300`, with new seeds and 90 to 150 s of faults in each run:

| Check at `9ccce300` | Result |
|---|---|
| The runs above, except power loss with default settings | No violation: 184 faults, 23 view changes, 69 shutdowns, 1,329 segments, 262,143 transfers and 3.0 million comparisons |
| The power-loss test with seed 300: 8 losses of a member and 8 of the network | Passed: 250 shutdowns, 366 finalized segments, 44,679 acknowledged transfers and 2,718 accepted payments |
| `make test-gateway-faults SEED=300` | Passed, with 10,273 messages |
| The reproductions of bugs, and the planted errors | Not repeated |

### The power-loss test

It uses slots of 1 s with up to 8 segments. Each store has its own file system, because on a shared one any process's fsync commits the others' directory entries. Two recoveries would hide a lost write, so the test bypasses them. A signer's fence covers a lost record, so the exported record is compared with the signature log. Peers would refill a store, so after a loss of the whole network each node first starts alone.

A file that is written without fsync before each shutdown was lost every time. With fsync made a no-op in the signers, the test failed on their records. With the same in the nodes, it failed because teal refused its damaged store.

### Findings

Eight earlier runs at `3dc5b86d` had 462 faults and 524,748 transfers. They found no lost or repeated payment and no wrong answer, and raised five alarms:

| Alarm | Judgement |
|---|---|
| coot and teal pruned a block 10.3 slots after its finality, with a retention of 12 | **The manual was wrong.** NODE-STORE-5 counts a proof in the epoch of its block, also if its votes were signed in a later one, so up to one epoch is missing. The manual now says so, and the checker allows it only for such a proof |
| heron accepted a cursor with an impossible index, at the position just before its oldest block | Harmless: the page skipped nothing. API-FEED-1 does not say whether that position is in the node's history. The checker now leaves it out |
| teal answered a feed request with 429 while it was being paused | Allowed by API-LIMIT-2, and now by the checker during a pause |
| heron called a cursor one of the future while its clock was an hour behind | Required by API-FEED-1, and now allowed during a clock step |
| teal exited on a write error | Right: the recorder had shut its disk down before the process stopped |

With a load average above 300 on 32 cores, one network needed 20 slots after its last fault until every node had finalized a new block. That is bug 403. The reproductions of 860, 870, 901 and 902 failed in their set-up under that load, and passed without it.

### Not covered

- More than 12 nodes, delays between sites, TLS and tokens, and instant payments, except through `make test-gateway-faults`.
- An upgrade during faults, blocked accounts, suspended members, and an archive that is read over HTTP.
- Pruning with the default 32-slot epochs, and full slots: the machine allowed 2 to 8 segments a slot on average.
- The checker verifies no signature and computes no state root. `audit` did both for each chain, with the project's reference.
- A shutdown discards what the kernel has not written. It does not tear a sector or reorder a disk's own cache. The recorded power-loss runs kept their images in memory, where an fsync is nearly instant.
