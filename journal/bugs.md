# Bugs

One file for each: who found it, how it showed, its cause, its fix and its test. The scripts that they name are the finders', and are not part of the project. [Known issues](../docs/known-issues.md) lists the open ones by symptom.

| Bug | Subject |
|---|---|
| [101](bug-101-backfill-taken-for-pruning.md) | a backfilling node was taken for a pruned one |
| [102](bug-102-gap-erased.md) | a syncing node erased the record of a gap |
| [103](bug-103-pruned-uetr.md) | a UETR in pruned history was paid again |
| [104](bug-104-first-node-believed.md) | the first node was believed about a stall |
| [105](bug-105-two-sending-accounts.md) | two outboxes paid one UETR from different accounts |
| [106](bug-106-operation-issued-twice.md) | `governance submit` had money issued twice |
| [107](bug-107-other-member-adopted.md) | another member's accounts were taken for the bank's own |
| [108](bug-108-own-payment-matched.md) | the bank's own payment matched as incoming |
| [109](bug-109-shifted-cells.md) | an unquoted comma changed the amount and the accounts |
| [110](bug-110-cut-csv.md) | a CSV file that was cut in its last cell paid a shorter amount |
| [111](bug-111-stray-quotes.md) | two stray quotes dropped the payments between them |
| [112](bug-112-pacs-markers.md) | messages marked as a test or a copy were paid |
| [113](bug-113-utc-times.md) | times in UTC applied on the wrong day |
| [114](bug-114-unknown-tz.md) | a POSIX or misspelt `TZ` was read as UTC |
| [115](bug-115-unverified-exit-status.md) | exit status 3 for a settled payment |
| [116](bug-116-inherited-conflict.md) | a request without details inherited another request's conflict |
| [117](bug-117-foreign-transfer-status.md) | a lookup reported another sender's rejected transfer |
| [118](bug-118-sent-nothing.md) | "this run sent nothing" for payments that then settled |
| [119](bug-119-refusal-of-applied-operation.md) | `governance submit` reported a refusal of an applied operation |
| [120](bug-120-false-not-found.md) | 404 for a settled payment while the node was syncing or cut off |
| [121](bug-121-false-invalid-payment.md) | 400 for the repetition of a settled payment |
| [122](bug-122-gap-hidden-by-other-leg.md) | 404 in place of 410 for a payment in a gap |
| [123](bug-123-pending-match.md) | a match was `rejected` for a pending payment |
| [124](bug-124-incoming-gap-permanent.md) | incoming payments were skipped for good |
| [125](bug-125-false-earliest-slot.md) | another member's node stopped the recording of incoming payments |
| [126](bug-126-stuck-after-failover.md) | an acknowledged payment was never sent again |
| [127](bug-127-match-after-rotation.md) | after a key rotation, one transfer matched for any number of creditors |
| [128](bug-128-unverified-after-rotation.md) | `unverified` after a rotation, although every key was there |
| [129](bug-129-feed-cursor.md) | `feed --cursor-file` skipped payments after a power loss |
| [130](bug-130-empty-outbox.md) | an empty or mistyped outbox passed for one without payments |
| [131](bug-131-onstatus-replay.md) | `OnStatus` repeated old results at every `Open` |
| [132](bug-132-statement-midnight.md) | a daily statement omitted or repeated an hour |
| [133](bug-133-pin-and-audit.md) | `receipt pin` printed a retired set, and `audit` passed a diverged node |
| [134](bug-134-stale-output.md) | after a failed import, `--output` kept the previous file's rows |
| [135](bug-135-failed-snapshot-published.md) | a full disk at the end of an import lost queued payments |
| [136](bug-136-failed-fsync-trusted.md) | payments were lost after a failed fsync, a restart and a power loss |
| [137](bug-137-conversion-forgets-gap.md) | the conversion of a 0.1.0 outbox forgot skipped history |
| [138](bug-138-match-before-fsync.md) | a repeated match said `settled` before its fsync |
| [139](bug-139-header-lags-fsync.md) | after a power loss, a truncated outbox dropped payments without an error |
| [201](bug-201-backfill-before-fsync.md) | backfilled history was served before it was durable |
| [202](bug-202-manifest-bit-flip.md) | one flipped bit silently lost stored data |
| [203](bug-203-cut-held-log.md) | a cut or missing log silently lost acknowledged transfers |
| [204](bug-204-stall-results-pruned.md) | a stall's results were pruned as they became final |
| [205](bug-205-pending-before-fsync.md) | a status said `pending` before the fsync |
| [206](bug-206-index-bit-flip.md) | one flipped bit gave wrong answers or reset a store |
| [207](bug-207-ready-on-congested-link.md) | a node was ready far behind |
| [208](bug-208-ready-on-slow-disk.md) | a node on a slow disk stayed ready far behind |
| [209](bug-209-stale-quarter.md) | a stale quarter of the stake made a node ready |
| [210](bug-210-joiners-vouch.md) | joining nodes vouched for their members |
| [211](bug-211-missed-key-rotation.md) | a member that missed its key rotation never rejoined |
| [212](bug-212-wrong-clock-silences-signers.md) | a wrong clock at a restart silenced signers for its whole offset |
| [213](bug-213-minority-behind-pruned-peers.md) | a minority behind pruning peers never caught up |
| [214](bug-214-mistyped-member-key.md) | a mistyped member key stopped finality for good |
| [215](bug-215-starved-accounts.md) | a member's highest accounts were never served |
| [216](bug-216-superseded-fill-pool.md) | superseded transfers kept their room in the pool |
| [217](bug-217-pending-after-superseded.md) | a transfer stayed `pending` behind a superseded predecessor |
| [218](bug-218-closing-statement.md) | a removed member's closing statement omitted payments |
| [219](bug-219-tokens-on-old-state.md) | a node with an old store judged tokens on it |
| [220](bug-220-revoked-key-returns.md) | a revoked node returned at a prepared rotation |
| [221](bug-221-revoked-key-readmitted.md) | the tools issued a credential for a revoked key |
| [222](bug-222-stream-outlives-token.md) | an event stream outlived its token |
| [223](bug-223-api-lockout.md) | callers without a token locked others out |
| [224](bug-224-known-vulnerabilities.md) | known vulnerabilities in code that the programs can reach |
| [225](bug-225-double-vote-on-delayed-link.md) | a signer without its record voted twice |
| [226](bug-226-power-loss-after-restore.md) | a power loss after a restore lost the store |
| [227](bug-227-two-clients-one-directory.md) | two clients claimed one directory |
| [228](bug-228-foreign-directory-truncated.md) | another client truncated a repaired store |
| [301](bug-301-last-snapshot-deleted.md) | teal deleted its last usable snapshot |
| [302](bug-302-stale-index-crash.md) | heron exited at a query after a prune and a backfill |
| [303](bug-303-json-memory.md) | JSON submissions took gigabytes |
| [304](bug-304-malformed-items-memory.md) | malformed items took gigabytes |
| [305](bug-305-row-limit.md) | line breaks passed the row limit |
| [306](bug-306-operation-flood.md) | invalid operations held teal's lock |
| [307](bug-307-large-block-timeout.md) | a large block on a slow link was never fetched |
| [308](bug-308-known-blocks-timeout.md) | known blocks timed out a fetch |
| [309](bug-309-interleaved-chains.md) | with messages slower than a slot, epochs passed without finality (partly open) |
| [310](bug-310-isolated-nodes.md) | a signer stayed on nodes that were cut off |
| [311](bug-311-node-clock-ahead.md) | a signer stayed on nodes whose clocks were ahead |
| [312](bug-312-bundle-blocks-start.md) | a bundle server kept a synced node from starting |
| [313](bug-313-boot-nodes-not-redialled.md) | two new nodes that reached only each other never joined |
| [314](bug-314-parallel-uploads.md) | parallel uploads on one HTTP/2 connection hang the gateway |
| [315](bug-315-suspended-lock-holder.md) | a suspended command that shares the outbox makes the gateway hang and exit |
| [316](bug-316-lying-nodes.md) | two kinds of lying node are never left |
| [317](bug-317-refused-pin.md) | a refused PIN is tried again |
| [318](bug-318-absent-token.md) | a key device that was absent once is never used again |
| [319](bug-319-hung-key-device.md) | a hung or failed key device blocks requests, other accounts and SIGTERM |
| [320](bug-320-rotated-key-not-found.md) | a running gateway does not find a rotated key |
| [321](bug-321-token-after-rotation.md) | a running gateway pays nothing after a member key rotation |
| [322](bug-322-backfill-timeout.md) | feeds and imports gave up on a backfill |
| [323](bug-323-return-interval.md) | a long-running gateway stops returning to its own node |
| [324](bug-324-resigned-operation-ignored.md) | an operation that was approved again was never included |
| [325](bug-325-conviction-lost.md) | a conviction in an orphaned block was lost |
| [326](bug-326-damage-never-repaired.md) | damage was neither repaired nor reported |
| [327](bug-327-disk-error-messages.md) | a disk error gave a panic or a wrong message |
| [328](bug-328-configure-not-durable.md) | a power loss left empty configuration files |
| [329](bug-329-loose-secret-mode.md) | secrets with mode 0644 were accepted and written |
| [330](bug-330-doctor-false-pass.md) | `doctor` passed lost failover and a syncing node's old finality |
| [331](bug-331-pending-set-stall.md) | a stall that the pending set causes raised no critical alert |
| [332](bug-332-signer-expiry-metric.md) | a prepared rotation hid the expiry of a signer's credential |
| [333](bug-333-missing-reorg-event.md) | a reorg while syncing had no event |
| [334](bug-334-receipt-needs-pruned-headers.md) | no status or receipt for a transfer that a pruning node still has |
| [335](bug-335-api-differences.md) | the clients answered some requests differently |
| [336](bug-336-gossip-into-dead-connection.md) | gossip went into a dead connection |
| [337](bug-337-ordinary-csv.md) | four ordinary forms of CSV were refused |
| [338](bug-338-dashboard-search.md) | the dashboard calls a pending payment unknown, and its results freeze |
| [339](bug-339-dashboard-partition.md) | in a partition the dashboard shows an old balance and a false fork, and stays green |
| [340](bug-340-weak-key-in-version-1.md) | a version 1 block may spend from an account with a small-order key |
| [341](bug-341-conversion-resets-tip.md) | the conversion stopped an account that had used a reference twice |
| [342](bug-342-conversion-owner.md) | a query by root took the outbox from its user |
| [343](bug-343-restart-loop.md) | a signer in a restart loop was mostly healthy |
| [344](bug-344-slow-disk.md) | on a slow disk a signer fell behind and blamed the clock |
| [345](bug-345-read-only-export.md) | an export needed a writable `datadir` |
| [346](bug-346-backfill-without-proofs.md) | a backfill fetched no finality proofs |
| [347](bug-347-pruned-pin.md) | a node never joined if its peers had pruned its pin (the rest is an assumption) |
| [348](bug-348-history-before-a-gap.md) | `statement` fails for a period before a gap |
| [401](bug-401-first-answer-exemptions.md) | the checker's exemptions from P4 were too wide |
| [402](bug-402-forged-vote-exemption.md) | the checker exempted a vote for a forged block |
| [403](bug-403-recovery-short-of-cpu.md) | a network that is short of CPU time recovers slowly (open) |
| [404](bug-404-memory-in-a-long-stall.md) | memory in a long stall exceeds its limit (open) |
| [405](bug-405-far-certificate.md) | one wrong header stopped a signer until its record was removed |
| [406](bug-406-limits-shared-by-all-sources.md) | one host could use up limits that all callers share |
| [407](bug-407-late-certificates.md) | three scenarios miss expectations on timing (open) |
| [408](bug-408-untried-fixes.md) | two fixes were never run against their failing cases |
| [409](bug-409-operator-documents.md) | the operator's documents contradicted the specification |
| [410](bug-410-dropped-queued-blocks.md) | coot dropped queued blocks |
| [411](bug-411-runner-lacked-descriptors.md) | `crash-between-votes.yaml` failed at its full size |
| [412](bug-412-member-behind-a-nat.md) | a member that cannot be dialled missed certificates |
| [413](bug-413-recording-after-an-interrupted-one.md) | a recording of three site losses failed the checker |
| [414](bug-414-split-signers-made-no-blocks.md) | an hour's stall had too few blocks |
| [501](bug-501-certificate-from-the-future.md) | a wrong clock at start-up cut a node off |
| [502](bug-502-one-client-blocks-readiness.md) | one client's false statuses kept correct nodes syncing |
| [503](bug-503-marker-before-genesis.md) | a start with an unset clock marked an empty store as synced |
| [504](bug-504-diverged-node-forwarding.md) | a diverged node never forwarded the transfers of its orphaned head |
| [505](bug-505-orphaned-rotation.md) | a rotation in an orphaned block stranded its member |
| [506](bug-506-replaced-signatures-fill-pool.md) | teal counted replaced signatures against its pool |
| [507](bug-507-one-client-rations-links.md) | one client's invalid sums rationed every member's links |
| [508](bug-508-descriptor-limit.md) | idle connections ended a node under a low descriptor limit |
| [509](bug-509-sigterm-during-start.md) | SIGTERM during start-up gave an error or a panic |
| [510](bug-510-postponed-upgrade.md) | a node that missed a postponement stayed `upgrade_required` |
| [511](bug-511-surviving-store-refused.md) | the only surviving store was refused |
| [512](bug-512-old-registry.md) | the tools used a syncing node's old state |
| [513](bug-513-credential-order.md) | a renewal reversed the lines of a prepared rotation |
| [514](bug-514-retired-key-admitted.md) | a retired member key could be admitted under the member's name |
| [515](bug-515-another-signers-health.md) | `doctor` read another signer's health |
| [516](bug-516-old-bundle-new-pin.md) | a valid bundle with a newer pin was fatal |
| [517](bug-517-health-during-fence.md) | the rolling upgrade's gate passed before the first vote |
| [518](bug-518-transfers-after-a-gap.md) | transfers after a pruned one were discarded |
| [519](bug-519-quoted-message.md) | a pacs.008 inside a rejection or beside its cancellation was paid |
| [520](bug-520-cut-mapping.md) | a cut mapping file paid another member |
| [521](bug-521-rejected-match-hides-settlement.md) | a match was `rejected` for a payment that had settled |
| [522](bug-522-dead-connection.md) | one dead connection withholds all results for 30 s |
| [523](bug-523-hung-fsync.md) | a hung fsync hangs PUT and SIGTERM, with health 200 |
| [524](bug-524-old-file-does-not-wait.md) | importing yesterday's paid file did not wait |
| [525](bug-525-comments-as-tokens.md) | comment lines in the caller token file are valid tokens |
| [526](bug-526-offline-upgrade.md) | the offline upgrade of a 0.1.0 `signer.yaml` was refused |
| [527](bug-527-previous-serial.md) | revoking the serial from before a renewal revoked the renewal |
| [528](bug-528-lone-site-with-wrong-clock.md) | a lone site with a wrong clock silenced its signers |
| [529](bug-529-deleted-credential.md) | a key whose 0.2.0 credential was revoked got a new one |
| [530](bug-530-rotation-of-wrong-member.md) | the next key signed another member's rotation |
| [531](bug-531-slow-link-downloads.md) | after a burst of large blocks, a gateway on a slow link stops reading |
| [532](bug-532-resubmission-holds-lock.md) | resubmissions in a stall held teal's lock |
| [533](bug-533-false-reorg-event.md) | a checkpoint sync gave a false `chain_reorg` |
| [534](bug-534-panic-at-failed-rename.md) | heron panicked when a rename failed at start-up |
| [535](bug-535-wrong-clocks-block-restart.md) | a few ready nodes with a wrong clock kept all others syncing |
| [536](bug-536-clock-stake-below-quorum.md) | one node with a wrong clock kept a returning quorum from signing |
| [537](bug-537-removed-member-served-again.md) | a removed member got the current chain from a node that had synced |
| [538](bug-538-slow-clock-stays-ready.md) | a node with a slow clock stayed ready far behind in a stall |
| [539](bug-539-restart-across-genesis.md) | a network that was down at its genesis time did not start |
| [540](bug-540-time-before-creation.md) | a time applied on the day before the message was created |
| [541](bug-541-ordinary-csv-refused.md) | well-formed CSV files were refused as ambiguous |
| [542](bug-542-another-cell-paid.md) | another cell was paid as the amount |
| [543](bug-543-ordinary-messages-refused.md) | ordinary messages were refused |
| [544](bug-544-query-converts-outbox.md) | a query stopped a running gateway of version 0.2.0 |
| [545](bug-545-output-after-failed-open.md) | `--output` kept an earlier file's results if the outbox did not open |
| [546](bug-546-outbox-through-symbolic-link.md) | no outbox was created through a symbolic link |
| [547](bug-547-conversion-with-foreign-group.md) | the owner could not convert a 0.1.0 outbox that had another group |
| [548](bug-548-feed-joins-lines.md) | after a full disk, a transfer was on no valid line of the feed |
| [549](bug-549-drifting-site.md) | a site whose clocks drifted ahead silenced its signers |
| [550](bug-550-sent-during-catch-up.md) | a queued payment was sent before the latest blocks were read |
| [551](bug-551-gap-blocks-catch-up.md) | with an accepted gap, 16 unread slots stopped all payments |
| [552](bug-552-queued-payment-crosses-gap.md) | a queued payment was sent across a gap that nobody had accepted |
| [553](bug-553-converted-queue.md) | a converted outbox sent a UETR that its own records had as settled |
| [554](bug-554-cut-off-node-on-version-1.md) | 404 for a settled payment just after the own nodes were cut off |
| [555](bug-555-gap-rereads-history.md) | with a gap, each catch-up downloaded all retained blocks again |
| [556](bug-556-incoming-lookup-on-version-1.md) | 503 for a settled incoming payment on protocol version 1 |
| [557](bug-557-send-check-survives-outage.md) | a payment stored in the first slot of an outage was not checked again |
| [558](bug-558-interrupted-read-counts-as-recent.md) | a read that a pause had interrupted counted as recent |
| [559](bug-559-false-damage-exit.md) | teal took a deleted branch for damage |
| [560](bug-560-hung-device-delays-other-accounts.md) | a hung key device blocked all accounts for 5 s for each of its keys |
| [561](bug-561-unusable-token-clears-expiry.md) | a renewed token that the gateway cannot use clears the expiry metric |
| [562](bug-562-hung-write-blocks-request.md) | a request whose write to the outbox hung got no 503 |
| [563](bug-563-split-description-paid.md) | two regular rows let a split description be paid |
| [564](bug-564-from-time-after-deadline.md) | a FrTm of this morning moved to tomorrow |
| [565](bug-565-well-formed-csv-refused.md) | complete CSV files were refused as ambiguous |
| [566](bug-566-passed-deadline-paid.md) | a payment settled after a deadline of 23:59:59Z |
| [567](bug-567-paid-envelope-without-result.md) | a paid message in an unknown envelope had no result after the upgrade |
| [570](bug-570-send-after-partition.md) | a queued payment was sent while its node caught up after a partition |
| [580](bug-580-signer-prefers-stale-node.md) | in a stall a signer left working nodes for a cut-off one |
| [581](bug-581-incoming-after-inconclusive-lookup.md) | `transfer status --gateway` misses an incoming payment |
| [582](bug-582-wrong-member-after-rotation.md) | a gateway accepts a mistyped `--member` after a key rotation |
| [583](bug-583-requests-to-a-node-left-behind.md) | a request hangs at a node that the pool has left |
| [590](bug-590-wait-for-cancelled-order.md) | a wait for a cancelled order gave 409 although its UETR had settled |
| [591](bug-591-second-incoming-transfer.md) | a sender's second settled transfer with one UETR was hidden |
| [592](bug-592-earlier-expiry-ignored.md) | a repeated order with an earlier expiry was accepted, and its expiry ignored |
| [593](bug-593-accepted-gap-after-restart.md) | with an accepted gap, a restarted outbox paid nothing while one node was down |
| [594](bug-594-dry-run-converts-outbox.md) | a dry run converted the outbox of a running 0.2.0 gateway |
| [595](bug-595-blocked-log-stops-gateway.md) | a blocked standard error stopped the gateway |
| [596](bug-596-encrypt-changes-owner.md) | `keys encrypt` by root gave the key file to root |
| [600](bug-600-misspelt-uetr.md) | a misspelt child of `PmtId` made a second payment |
| [601](bug-601-misspelt-party.md) | a misspelt element of an agent or an account paid another recipient |
| [602](bug-602-misspelt-condition.md) | a misspelt or misplaced condition was ignored |
| [603](bug-603-mapping-columns.md) | the mapping file ignored its other columns |
| [604](bug-604-mapping-row-above-header.md) | the mapping file ignored rows above its header |
| [606](bug-606-dashboard-conflict-ends.md) | the dashboard's conflict banner ends while the conflict lasts |
| [610](bug-610-state-diff-conflict.md) | `state diff` called nodes with conflicting finalized blocks equal |
| [611](bug-611-doctor-revoked-token.md) | `doctor` printed `ok token` for a revoked token |
| [612](bug-612-doctor-syncing.md) | `doctor` exited 0 for a node that was stuck syncing |
| [613](bug-613-doctor-signer-disk.md) | `doctor` did not check a signer's disk |
| [614](bug-614-draft-from-old-state.md) | an operation was drafted from a state that may be old |
| [615](bug-615-draft-unfinalized-member.md) | a draft named a member whose index was not finalized |
| [616](bug-616-hidden-refusal.md) | `governance submit` hid a refusal after one failed request |
| [617](bug-617-revocation-unverified-serial.md) | a compromised host's file could choose the serial to revoke |
| [618](bug-618-revoked-successor-token.md) | revoking an old token after a rotation revoked the new one |
| [619](bug-619-runbook-member-index.md) | the runbooks' offline commands failed after a key rotation |
| [620](bug-620-renew-symbolic-link.md) | `credential renew` replaced a symbolic link |
| [621](bug-621-interrupted-add-node.md) | an interrupted `member add-node` blocked every later one |
| [622](bug-622-setup-api-as-root.md) | `credential setup-api` as root left files that the node could not read |
| [625](bug-625-wrong-clock-stops-pruning.md) | heron stops pruning for as long as its clock once was ahead |
| [626](bug-626-damaged-predecessor-is-not-held.md) | heron acknowledges a transfer without its damaged predecessor |
| [635](bug-635-false-finality-conflict.md) | teal exited with a false finality conflict |
| [640](bug-640-cut-off-peer-confirms-a-stall.md) | a second payment when own nodes are cut off with another member's node |
| [641](bug-641-send-check-before-signing.md) | a transfer was submitted long after its send check |
| [642](bug-642-steady-lag.md) | a node that lags steadily is never left |
| [643](bug-643-slow-device-blocks-accounts.md) | a working key device delayed every other account |
| [644](bug-644-device-error-discards-signatures.md) | one failed signature discarded the others |
| [645](bug-645-split-number-without-space.md) | a split description was paid unless a space preceded its number |
| [646](bug-646-passed-deadline-west-of-utc.md) | west of UTC, a deadline that had passed as written settled |
| [647](bug-647-one-key-failure-is-an-outage.md) | one failed signature made a gateway unhealthy |
| [648](bug-648-report-is-matched.md) | `/v1/matches` accepted a message that a recall quoted |
| [649](bug-649-long-branch-downloaded-again.md) | a branch of over 4,096 blocks was downloaded for each head |
| [650](bug-650-key-search-blocks-accounts.md) | the search for a key on a hung device delayed other accounts |
| [651](bug-651-hung-read-blocks-caller.md) | a hung read of the outbox held its caller |
| [655](bug-655-orphaning-halted-finality.md) | orphaning a weak-key block halted finality |
| [660](bug-660-conflicting-anchor.md) | a node left its finalized chain for a conflicting one (partly open) |
| [661](bug-661-missed-removal.md) | a member that missed its removal could not read its history |
| [662](bug-662-unfinalized-revocation.md) | an unfinalized revocation was reported as "already revoked" |
| [663](bug-663-renewal-erased-serial.md) | a renewal erased a 0.2.0 serial |
| [664](bug-664-renewal-trusted-retired-key.md) | an offline renewal trusted the retired genesis key |
| [665](bug-665-successor-serial.md) | revoking a superseded token revokes the prepared successor |
| [666](bug-666-submit-outdated-node.md) | `governance submit --wait included` used an outdated node |
| [667](bug-667-revocation-on-partitioned-node.md) | a partitioned member could not revoke |
| [668](bug-668-removed-member-accounts.md) | `account list` failed for a removed member |
| [669](bug-669-submit-advised-a-second-issuance.md) | `governance submit` advised repeating a payload that had taken effect |
| [670](bug-670-renewal-ignored-unfinalized-revocation.md) | a renewal ignored a revocation that was not finalized |
| [671](bug-671-renewal-kept-a-random-serial.md) | a renewal kept a random serial, so one key had several |
| [672](bug-672-renewal-trusted-key-of-old-bundle.md) | a renewal trusted the retired key in a checkpoint bundle |
| [673](bug-673-key-rotation-refused-in-outage.md) | a compromised account key could not be rotated in an outage |
| [674](bug-674-successor-token-had-directory-owner.md) | a successor token belonged to its directory's owner |
| [675](bug-675-signers-left-sparse-nodes.md) | in a stall, signers left working nodes for cut-off ones on a large network |
| [676](bug-676-rank-of-lost-branch.md) | after a site failover in a stall, signers waited for a lost branch |
| [677](bug-677-clock-ahead-pruned-results.md) | a clock that was briefly ahead deleted a stall's results |
| [678](bug-678-exit-loop-on-peer-request.md) | a damaged block and a backfilling peer kept a node in an exit loop |
| [679](bug-679-slow-clocks-made-stalls-last.md) | spare nodes with slow clocks made a stall last |
| [680](bug-680-dropped-payment-loses-expiry.md) | a dropped payment, sent again as listed, settled after its deadline |
| [681](bug-681-envelope-text-memory.md) | one upload of 200 MB took a gateway to 790 MiB |
| [682](bug-682-nested-status-is-ignored.md) | a rejection whose value was nested in a header was paid |
| [683](bug-683-second-gateway-ignores-expiry.md) | a second gateway acknowledged an expiry that did not apply |
| [684](bug-684-evening-deadline-in-utc.md) | west of UTC, an evening deadline in UTC is refused for most of the day |
| [685](bug-685-healthy-node-called-isolated.md) | with 40 members, the dashboard called healthy nodes isolated |
| [686](bug-686-query-timeout-in-stall.md) | queries time out in a stall at 6 s slots |
| [687](bug-687-stall-over-slow-link.md) | a slow link cannot confirm a stall |
| [688](bug-688-member-check-on-stale-node.md) | a stale node ends the check of `--member` |
| [689](bug-689-signer-outage-blocks-gateway.md) | with two thirds of the signers stopped, a bank can neither submit nor query |
| [690](bug-690-retired-key-at-other-node.md) | a node that reports a retired key hides a missing key |
| [692](bug-692-silent-node-delays-gateway.md) | a silent node delays a gateway's start by 30 s |
| [693](bug-693-stale-statement-and-feed.md) | `statement` and `feed` say nothing about a stale node |
| [694](bug-694-spacing-outlasted-delay.md) | signers left slots empty after a delay had ended |
| [695](bug-695-record-backfill-ends-early.md) | the backfill of finality proofs ends early beside 0.2.0 nodes |
| [700](bug-700-lost-disk-runbook-skipped-the-pin.md) | the runbook for a lost disk skipped the new pin |
| [701](bug-701-rollback-left-newer-signers.md) | the runbook for going back left newer signers on older nodes |
| [702](bug-702-successor-took-unverified-serial.md) | a successor token took the serial of an unverified line |
| [703](bug-703-runbook-revoked-token-in-use.md) | the runbook revoked the token that its commands use |
| [704](bug-704-backup-omitted-unlisted-passwords.md) | the documented backup omitted the passwords in `unlisted-*` |
| [705](bug-705-configure-dropped-added-node.md) | `member configure` dropped a node that was added concurrently |
| [706](bug-706-fence-of-old-record.md) | the fence of an old record could be too low |
| [707](bug-707-quarter-does-not-resume.md) | a quarter of the stake no longer resumes blocks after a full stop (now an assumption) |
| [708](bug-708-refused-issue-took-effect.md) | an issue that seemed refused took effect beside its replacement |
| [709](bug-709-old-copy-left-key-admitted.md) | revoking a 0.2.0 copy of a credential left its renewal valid |
| [710](bug-710-stall-left-superseded-serial.md) | in a stall, only the first of a key's serials was revoked |
| [711](bug-711-rollback-converted-outbox.md) | the rollback procedure converted a running 0.2.0 gateway's outbox |
| [712](bug-712-failover-ok-beside-old-signer.md) | `doctor` passed the failover of a 0.2.0 signer that had none |
| [713](bug-713-timeout-hid-refusal.md) | a timeout of `governance submit` could hide a node's refusal |
| [714](bug-714-checkpoint-sync-dropped-stall.md) | a checkpoint sync over the end of a stall dropped its results |
| [715](bug-715-waiting-revocation-took-new-key.md) | a waiting revocation also revoked the replacement key |
| [716](bug-716-late-certificate-delayed-finality.md) | after an outage, finality waited for a locked member to propose |
| [718](bug-718-rollback-kept-pruned-pin.md) | the runbook for going back kept a pruned pin |
| [719](bug-719-failover-ok-without-health.md) | `doctor` passed the failover of a signer that it could not ask |
| [720](bug-720-peer-request-exit-loop.md) | a peer's request for damaged data stopped heron after each restart |
| [721](bug-721-last-copy-discarded.md) | heron deleted the last copy of a block for one flipped bit |
| [722](bug-722-slow-clock-shortened-heron-retention.md) | a clock that was briefly behind shortened heron's retention |
| [723](bug-723-heron-advised-deleting-its-store.md) | heron told the operator to delete acknowledged transfers |
| [724](bug-724-checkpoint-state-not-found.md) | heron answered 404 for its latest checkpoint's state |
| [725](bug-725-lookups-read-released-transfers.md) | after a long stall, heron's lookups read every released transfer |
| [726](bug-726-heron-predecessors-in-memory.md) | a submission to heron kept all its predecessors in memory |
| [730](bug-730-coot-exit-for-other-damage.md) | a peer's request still ended coot for most kinds of damage |
| [731](bug-731-pruned-block-labelled-unfinalized.md) | coot could label a finalized block as unfinalized while it pruned it |
| [732](bug-732-slow-clock-shortened-coot-retention.md) | a clock that was briefly behind shortened coot's retention |
| [733](bug-733-fast-clock-kept-orphaned-blocks.md) | after its clock was ahead, coot kept orphaned blocks in a stall |
| [734](bug-734-short-page-of-headers.md) | coot could answer with a short page of headers as a backfill ended |
| [740](bug-740-teal-pruned-block-not-found.md) | teal answered 404 for a block that was being pruned |
| [741](bug-741-teal-slow-clock-shortened-retention.md) | a clock that was briefly behind shortened teal's retention |
| [742](bug-742-teal-page-skipped-backfilled-blocks.md) | a page of teal's headers or feed could skip blocks during the backfill |
| [743](bug-743-teal-sigbus-on-full-disk.md) | teal died of SIGBUS when it started on a full disk |
| [744](bug-744-teal-exit-at-damaged-record.md) | teal exited when a peer's request found a damaged record |
| [745](bug-745-teal-scan-outlived-its-request.md) | teal's search of its blocks could not be cancelled |
| [750](bug-750-output-through-symbolic-link.md) | a symbolic link as `--output` left earlier results in its target |
| [751](bug-751-member-check-ends-early.md) | a key of no account ended the check of `--member` for good |
| [752](bug-752-clock-skew-fails-stall-queries.md) | in a stall, peers' slow clocks failed every negative answer |
| [753](bug-753-conflict-after-storing.md) | a request got 409, yet was stored and sent |
| [754](bug-754-key-failure-outlasts-fault.md) | a key's error outlasted its fault |
| [755](bug-755-schema-attribute-hides-report.md) | a rejection with `xsi:nil` or `xsi:type` was paid |
| [756](bug-756-disabled-retired-key.md) | a retired key that no longer signed stopped its account |
| [757](bug-757-match-after-two-rotations.md) | after two rotations, a match accepted the wrong creditor |
| [758](bug-758-wrong-member-stays-in-outbox.md) | a mistyped `--member` stayed in the outbox |
| [759](bug-759-missing-key-keeps-health.md) | health stayed 200 while a queued payment had no key |
| [760](bug-760-hung-call-blocks-library.md) | a hung device call and an outage blocked every key of a library |
| [761](bug-761-markers-in-attributes.md) | markers in attributes, and approved cancellations, were paid |
| [762](bug-762-incoming-read-skips-claim.md) | a gateway called its own payment `unverified` |
| [763](bug-763-accepted-gap-reports-pending.md) | with an accepted gap, a settled payment was `pending` |
| [764](bug-764-unchecked-member-in-outbox.md) | a mistyped `--member` counted after its correction |
| [765](bug-765-new-account-beside-gap.md) | beside a history gap, the lookup of a new account's payment failed |
| [766](bug-766-dry-run-of-certified-payment.md) | a dry run called the payment of a certified block new |
| [780](bug-780-revocation-lost-nonce-silently.md) | in a stall, a revocation that lost its nonce waited silently |
| [781](bug-781-damage-reported-as-conflict.md) | a peer's damaged block was reported as a conflict of finalized chains |
| [782](bug-782-waiting-revocation-repeated-downloads.md) | a waiting revocation downloaded the stall's blocks in every poll |
| [783](bug-783-moved-signer-left-backup.md) | the runbook for moving a key group lost track of its files |
| [784](bug-784-orphaned-revocation-waited.md) | after a reorg, a revocation of two serials waited and revoked nothing |
| [785](bug-785-rotation-and-repetition-lost-nonce.md) | in a stall, a rotation and a repeated revocation still lost their nonces silently |
| [786](bug-786-orphaned-rotation-overrides-replacement.md) | an orphaned key rotation overrides its finalized replacement |
| [787](bug-787-import-as-root.md) | `slashing-protection import` as root left a record that the signer could not open |
| [788](bug-788-runbook-gates-and-gateway-scrape.md) | the manual had a gate that could not pass, and an incomplete scrape step |
| [789](bug-789-doctor-passed-unchecked.md) | `doctor` passed two checks that it could not make |
| [796](bug-796-repeated-revocation-false-success.md) | a repeated revocation succeeded with one of two serials |
| [797](bug-797-teal-state-download-blocks-draft.md) | one slow state download from teal made a key rotation fail |
| [798](bug-798-configure-skips-moved-signer.md) | `member configure` did not check a moved signer's file |
| [799](bug-799-coot-index-rebuild-reads-dead-copy.md) | coot could not rebuild its index after replacing a damaged block |
| [801](bug-801-heron-stalled-uploads.md) | stalled uploads used up the API (heron) |
| [801](bug-801-stalled-uploads.md) | stalled uploads used up teal's API |
| [810](bug-810-coot-index-rebuild-omitted-truncated-segment.md) | coot's index rebuild took a truncated block file for pruned history |
| [820](bug-820-teal-slow-clock-shortened-retention.md) | a clock that was behind during a catch-up shortened teal's retention |
| [830](bug-830-draft-fails-on-rate-limit.md) | a governance command failed at once on a 429 |
| [831](bug-831-lost-disk-of-moved-signer.md) | the runbook for a lost disk did not restore a moved signer |
| [832](bug-832-revoked-signer-floods-log.md) | a revoked signer flooded its log with `using node` |
| [833](bug-833-governance-stays-on-partitioned-node.md) | governance commands stayed on a partitioned node |
| [834](bug-834-superseded-successor-survived-revocation.md) | a superseded successor survived a revocation |
| [835](bug-835-doctor-fails-after-group-replacement.md) | `doctor` failed after a group replacement |
| [837](bug-837-first-batch-becomes-ready.md) | the runbook said that the first upgraded batch stays syncing |
| [850](bug-850-certified-block-is-ignored.md) | feeds, statements and account queries ignore a certified block |
| [851](bug-851-markers-in-subtrees-are-paid.md) | markers inside AppHdr and in the message's attributes are paid |
| [852](bug-852-restarted-gateway-blocked.md) | in a stall, a restarted gateway sent nothing from a shared account |
| [853](bug-853-slow-matches.md) | `/v1/matches` was slow for unpaid transactions |
| [854](bug-854-paid-message-refused.md) | a time-limited message that 0.1.0 had paid was refused as another payment |
| [860](bug-860-certificate-in-stall-ends-backfill.md) | one certificate in a stall ended a returning node's backfill |
| [861](bug-861-backlog-unread-at-deadline.md) | the results of a very long stall are not all read in time (open) |
| [862](bug-862-two-certificates-for-one-slot.md) | the clients differ after two certificates for one slot |
| [863](bug-863-download-at-aborted-node.md) | a failover from a silent node sometimes took twice as long |
| [870](bug-870-set-change-confirms-a-stall.md) | a cut-off own node confirmed a stall during a validator set change |
| [901](bug-901-faulty-votes-confirm-a-stall.md) | faulty votes confirmed a stall |
| [902](bug-902-late-return-skips-a-stall.md) | a node that returned late lacked a stall's results |
| [903](bug-903-foreign-cursor.md) | a cursor of another network hid incoming payments |
| [904](bug-904-expiry-taken-for-tag.md) | a repeated payment got a false conflict for its expiry |
| [905](bug-905-old-answers.md) | answers were old without saying so |
| [906](bug-906-file-cut-between-rows.md) | a file that was cut between two rows was paid in part and reported as done |
| [907 and 908](bug-907-908-heron-log-stream.md) | its log could stop the node (heron) |
| [907 and 908](bug-907-908-signer-and-gateway-log-stream.md) | the log stream stopped the signer and the gateway |
| [907 and 908](bug-907-908-teal-log-stream.md) | a closed or blocked log stream stopped teal |
| [909](bug-909-systemd-credentials.md) | secrets from systemd's LoadCredential= were refused |
| [910](bug-910-duplicate-node-key.md) | two nodes with one key were not reported |
| [912](bug-912-queue-limit-ignores-file-size.md) | `--max-queued-payments` ignored a file's size |
| [913](bug-913-http-mismatches.md) | mismatches with HTTP/2 and the Beacon API |
| [914](bug-914-dashboard-latency.md) | the dashboard showed 0.1 s while payments took 20 s |
| [921](bug-921-cut-inside-thousands-group.md) | a CSV file that was cut inside a thousands group paid a thousandth of the amount |
| [922](bug-922-views-by-slot.md) | the dashboard and `devnet status` took a slot for one block |
| [923](bug-923-heron-feed-readers.md) | unread feed pages took too much of heron's memory |
| [924](bug-924-forwarding-to-a-returned-group.md) | transfers go to a returned group instead of the slot's proposer |
| [940](bug-940-teal-uncounted-commits.md) | damage could hide the loss of a commit that teal had reported |
| [941](bug-941-teal-slow-hash-after-preemption.md) | SHA-256 was 80 times slower in teal after a preemption |
| [945](bug-945-conflict-before-the-decision.md) | an instant payment got 409 `uetr_conflict`, and then settled |
| [981](bug-981-bulk-mode-does-not-end.md) | a high load did not return to streaming |
| [985](bug-985-no-transfers-without-inbound.md) | a member that cannot be dialled gets no transfers to propose (open) |
| [989](bug-989-ready-with-older-finality.md) | a node became ready with an older finalized block than its peers' |
| [995](bug-995-repair-skips-blocks.md) | an outbox that was behind signed finalized nonces again |
| [996](bug-996-incoming-between-gaps.md) | incoming payments between two gaps of an archive were never read |
| [1000](bug-1000-stranded-certificate-skipped.md) | heron skipped a stranded certificate when its head was a later segment |
| [1001](bug-1001-split-votes.md) | split votes cost the rest of a slot |
| [1012](bug-1012-send-without-uetr.md) | repeating `transfer send` without `--uetr` pays again |
| [1014](bug-1014-submit-returns-before-fsync.md) | `Submit` returned before its fsync |
| [1015](bug-1015-unproved-current.md) | an answer was called current without a proof |
| [1017](bug-1017-pruned-an-epoch-early.md) | a node pruned up to an epoch sooner than `--retain-epochs` says |
| [1020](bug-1020-payment-given-up-settles-in-slot-1.md) | a payment that was given up could settle in slot 1 |
| [1033](bug-1033-slot-lost-to-a-partial-lock.md) | a late certificate or a slow proposer costs a slot (partly fixed) |
| [1036](bug-1036-cut-off-gateway-is-healthy.md) | a gateway that was cut off from the network answered its health check with 200 (partly open) |
| [1068](bug-1068-known-blocks-hid-a-slow-peer.md) | known blocks hid a slow peer while they were being imported |
| [1069](bug-1069-slow-quorum-is-paced.md) | a quorum that needs slow members is paced like a lack of CPU time (open) |
| [1100](bug-1100-denial-without-proof.md) | an existing account was denied without a current proof |
| [1101](bug-1101-balance-after-restart.md) | a balance lacked a payment that the gateway called settled |
| [1102](bug-1102-incoming-receipt-in-stall.md) | a final incoming result needed a current proof |
| [1103](bug-1103-cut-off-site.md) | readers stayed on a cut-off site for 7 s |
| [1104](bug-1104-receipt-410-in-backfill.md) | a receipt was 410 during a backfill |
| [1105](bug-1105-open-slot-unreadable-while-syncing.md) | a slot in which finality stopped could not be read |
| [1106](bug-1106-archive-unused-while-syncing.md) | the archive was not used while the nodes were not ready |
| [1107](bug-1107-ready-on-own-site.md) | a member's restarted nodes became ready on each other's status |
| [1108](bug-1108-earliest-slot-unreadable.md) | a node's earliest slot could not always be read (partly open) |
| [1120](bug-1120-mapping-edit-denies-settled-payment.md) | a settled instant payment was denied after an edit of the mapping (partly open) |
| [1121](bug-1121-unsigned-payment-passes-policy.md) | unsigned payments passed the policy and `DELETE` |
| [1122](bug-1122-balance-lacks-settled-payment.md) | a balance lacked a settled payment |
| [1123](bug-1123-statements-book-claims.md) | statements booked the claims of instant payments |
| [1124](bug-1124-revoked-key-keeps-connections.md) | a revoked gateway key kept its connections, and locked out its replacement |
| [1125](bug-1125-false-rows-stop-payments.md) | one member's gateway list stopped payments between two others |
| [1126](bug-1126-revoked-gateway-in-a-stall.md) | in a stall, a revoked gateway still got customers' messages |
| [1127](bug-1127-repeated-envelope-element.md) | two envelope_element parameters got 400 |
| [1128](bug-1128-message-costs-a-second.md) | a 64 KiB message cost a gateway over a second of CPU time |
| [1140](bug-1140-claims-halve-the-window.md) | claims halve the window of references (open) |
| [1141](bug-1141-unsent-payments-block-other-accounts.md) | one account's unsent payments stopped all others |
| [1142](bug-1142-restart-reorders-payments.md) | a restart of the only gateway reordered an account's payments |
| [1143](bug-1143-conflict-after-lost-cancellation.md) | a payment that settled got `uetr_conflict` after a cancellation had lost |
| [1144](bug-1144-conflict-for-payment-in-gap.md) | a settled payment in a gap was reported as rejected |
| [1145](bug-1145-final-conflict-reverted.md) | a final conflict was taken back, and its file never ended |
| [1146](bug-1146-pause-counts-as-key-failure.md) | a paused process took a key in memory for a hung device |
| [1147](bug-1147-second-outbox-never-wins-a-nonce.md) | a second outbox never got a nonce beside a busy one (partly open) |
| [1148](bug-1148-archive-does-not-close-gap.md) | an archive with the whole gap did not close it |
| [1149](bug-1149-policy-cancels-imported-rows.md) | a gateway's policy cancelled a random part of an import |
| [1160](bug-1160-outage-taken-for-round-time.md) | signers took an outage for a round's duration, and proposed nothing for three times as long |
| [1162](bug-1162-push-exceeds-frame.md) | a valid segment exceeded the push frame |
| [1180](bug-1180-export-overtaken-exits-0.md) | an export exited 0 with half of the chain |
| [1181](bug-1181-incoming-cursor-restarts.md) | a waiting request lost its cursor |
| [1182](bug-1182-manifest-invalidates-copy.md) | one lost file made the second copy's intact one unreadable |
| [1183](bug-1183-export-skips-archived-blocks.md) | the export left out blocks that another archive had intact |
| [1184](bug-1184-archive-outage-reported-as-pruned.md) | an outage of the archive's server counted as pruning |
| [1185](bug-1185-near-pruning-alert-silent.md) | the pruning alert was silent while the export had no node |
| [1186](bug-1186-verify-accepts-false-range.md) | verify accepted a file that lacked blocks of its range (partly open) |
| [1187](bug-1187-set-change-hides-intact-files.md) | after a set change one damaged index hid all earlier files (partly open) |
| [1188](bug-1188-archive-forges-status.md) | an archive of retired groups proved a payment |
| [1189](bug-1189-forged-source-stops-export.md) | one forged archived block stopped the export for good |
| [1190](bug-1190-stale-node-stops-export.md) | one stale node stopped an overtaken export for good |
| [1200](bug-1200-preview-blocks-backups.md) | after a preview, no backup replaced a dead proposer |
| [1201](bug-1201-own-pause-taken-for-hung-device.md) | the outbox took its own pause for a hung key device |
| [1220](bug-1220-superseded-transfer-keeps-volume.md) | one superseded transfer kept a volume on coot's disk (partly open) |
| [1221](bug-1221-checkpoint-snapshot-not-restored.md) | coot lacked its finalized checkpoint after a damaged snapshot (partly open) |
| [1240](bug-1240-pilot-service-paid.md) | a SWIFT pilot message was paid |
| [1241](bug-1241-paid-file-denied-as-instant-payment.md) | a message that was paid as a file was denied as an instant payment |
| [1242](bug-1242-return-to-another-bank.md) | a return was paid to another bank than it named |
| [1243](bug-1243-return-unknown-elements.md) | a pacs.004 that was a test, a copy or misspelt was paid |
| [1244](bug-1244-instant-processing-date.md) | an instant payment for a later processing date was paid at once |
| [1245](bug-1245-statements-book-claims.md) | statements booked each instant claim |
| [1246](bug-1246-conditions-above-header.md) | a currency, date, status or total above the header was ignored |
| [1247](bug-1247-report-violates-schema.md) | a pacs.002 violated its schema |
| [1248](bug-1248-fragment-namespaces.md) | a valid file was refused for its size |
| [1249](bug-1249-split-unpayable-amount.md) | a split amount was paid up to its comma |
| [1250](bug-1250-short-row-hides-condition.md) | a short row hid its currency, date or status |
| [1251](bug-1251-split-account-index.md) | the index 1,200 paid account 1 (partly open) |
| [1252](bug-1252-resaved-file-paid-twice.md) | a re-saved file without UETRs was paid again |
| [1260](bug-1260-submit-trusts-one-node.md), 1300 | `governance submit` called a finalized issue expired |
| [1261](bug-1261-block-accounts-signs-unproved-list.md), 1302 | `block-accounts` signed one node's lists, and unblocked other accounts |
| [1262](bug-1262-outage-runbook-compares-slots.md) | the runbook for lost disks compared slots, and a settled payment vanished |
| [1263](bug-1263-old-nodes-refuse-cursor.md) | an outbox could not catch up through nodes of 0.3.0 |
| [1264](bug-1264-retired-line-harms-gateway.md) | a retired key's credential line falsified the expiry metric, and a fifth line stopped the gateway |
| [1265](bug-1265-move-node-prints-revoked-key.md) | `member move-node` printed a revoked key |
| [1266](bug-1266-doctor-passes-revoked-credential.md) | `doctor` printed `ok` for a revoked credential |
| [1267](bug-1267-configure-misses-revoked-key.md) | `member configure` missed a revoked node key in `signer.yaml` |
| [1268](bug-1268-old-signer-passes-doctor.md) | no check showed a signer that lacks the scheduled version |
| [1283](bug-1283-repeated-file-blocks-gateway.md) | a repeated file blocked its gateway |
| [1284](bug-1284-readers-exhaust-descriptors.md) | slow readers of segments ended a node |
| [1286](bug-1286-burst-on-limited-links.md) | after one burst on limited links, the backlog grew without end |
| [1301](bug-1301-node-forges-finalized-operation.md) | one node forged "is finalized", and an opened account's index |
| [1303](bug-1303-gossip-decoding-exhausts-memory.md) | empty gossip messages exhausted a node's memory |
| [1304](bug-1304-slow-response-prevents-restart.md) | one slow response kept every node syncing after an outage |
| [1305](bug-1305-endless-feed.md) | one node's endless feed stopped payments |
| [1306](bug-1306-forged-branch.md) | a forged branch exhausted the memory |
| [1307](bug-1307-peer-exchange-accepted.md) | nodes dialled and kept every address in a PRUNE |
| [1308](bug-1308-ignored-messages-exhaust-memory.md) | ignored messages took a node past its memory limit |
| [1309](bug-1309-identify-exhausts-memory.md) | identify answers of a peer without a credential exhausted any node's memory |
| [1320](bug-1320-superseded-transfer-paid-again.md) | software that followed the signing manual paid twice after `superseded` |
| [1321](bug-1321-pruned-claim-denies-settled-payment.md) | a pruned claim denied a settled instant payment |
| [1322](bug-1322-command-signs-forbidden-payment.md) | a command signed a payment that the gateway's policy forbade |
| [1323](bug-1323-total-row-and-cut.md) | the advised last total row did not detect a cut |
| [1324](bug-1324-zeroed-page-joins-rows.md) | a zeroed page joined two rows |
| [1325](bug-1325-stale-node-stops-reader.md) | a stale node stopped the incoming reader |
| [1326](bug-1326-expired-is-not-found.md) | an expired transfer was never found |
| [1341](bug-1341-wrong-clock-rejects-payments.md) | one gateway with a wrong clock rejected all of its bank's instant payments |
| [1342](bug-1342-slow-clock-foreign-cursor.md) | a slow clock made a valid cursor foreign (partly open) |
| [1343](bug-1343-slow-clock-pays-yesterday.md) | a slow clock paid yesterday's file (partly open) |
| [1360](bug-1360-latency-omits-untimed-transfers.md) | the dashboard's p99 omitted a restarted node's transfers |
| [1361](bug-1361-earlier-segment-counts-as-fork.md) | a node at an earlier segment counted as on a fork |
| [1362](bug-1362-two-roots-for-one-slot.md) | the dashboard showed two agreeing state roots for one slot |
| [1363](bug-1363-backlog-shown-as-green.md) | the dashboard was green in a backlog |
| [1364](bug-1364-search-for-a-position.md) | a search for a block's position said that no node can answer |
| [1365](bug-1365-report-depends-on-probe-phase.md) | a scenario's report drew one client a slot behind |
| [1400](bug-1400-teal-superseded-in-overflow.md) | teal acknowledged a superseded transfer during an overflow |
| [1401](bug-1401-other-branch-pending.md) | coot acknowledged a superseded transfer during a backlog |
| [1420](bug-1420-old-registry.md) | one node's old state kept a revoked gateway key valid |
| [1421](bug-1421-node-sends-sdk-code.md) | a stored payment got 400 |
| [1422](bug-1422-refusing-node-is-kept.md) | a node that refused valid transfers was kept for four slots |
| [1423](bug-1423-repeated-message-gets-404.md) | the answer to a repeated message got 404 |
| [1424](bug-1424-match-calls-own-message-duplicate.md) | `/v1/matches` called the paid message a duplicate once the old key was removed |
| [1425](bug-1425-added-key-is-not-read.md) | a retired key that the operator added was never read |
| [1426](bug-1426-false-nonce.md) | one node's false nonce stopped an account |
| [1427](bug-1427-older-state-stops-instant-payments.md) | one node's older state stopped instant payments |
| [1428](bug-1428-false-head-key-gives-unverified.md) | after a key rotation, one node made a paid message unverified |
| [1429](bug-1429-node-without-anchor.md) | one node without an anchor kept a new outbox from paying |
| [1430](bug-1430-withheld-answer.md) | a node that withheld one kind of answer was never left |
| [1440](bug-1440-conflict-runbook-cannot-audit.md) | the runbook for conflicting roots could not examine the original chain |
| [1441](bug-1441-rebuilt-manifest-condemns-files.md) | a manifest that was rebuilt without a node made verify condemn intact files |
| [1442](bug-1442-hung-archive-blocks-second.md) | a hung first archive made the second one useless |
| [1443](bug-1443-successor-dies-at-upgrade.md) | a signed successor could never apply after the upgrade to version 3 (partly open) |
| [1444](bug-1444-earlier-range-is-not-read.md) | a gap was not read again when an earlier range was archived |
| [1445](bug-1445-export-omits-end-of-other-archive.md) | the export omitted the last blocks of another archive |
| [1446](bug-1446-dashboard-misses-conflict.md) | the dashboard and `doctor` missed two finalized chains (partly open) |
| [1460](bug-1460-conversion-takes-down-nodes-for-pruned.md) | a conversion took nodes that were down for pruned ones |
| [1461](bug-1461-gateway-without-policy-is-healthy.md) | a gateway that the policy mark had stopped was healthy |
| [1465](bug-1465-lagging-node-blocks-accepted-gap.md) | a lagging node kept an outbox from accepting its gap |
| [1470](bug-1470-false-earliest-slot.md) | one node can silence the alert that the export is near pruning (open) |
| [1471](bug-1471-empty-slots-between-sources.md) | a reader stops at empty slots that no source lists (open) |
| [1472](bug-1472-audit-needs-one-unforged-location.md) | an audit fails if each archive has another forged file (open) |
| [1475](bug-1475-long-namespace.md) | a long XML namespace cost a gateway 12 s of CPU time |
| [1480](bug-1480-teal-outdated-anchor.md) | trickled chunks of an outdated anchor held teal |
| [1481](bug-1481-teal-gossip-read-timeout.md) | teal waited for ever within a gossip RPC |
| [1490](bug-1490-failed-head-of-one-peer.md) | one peer could make heron treat a correct head as failed |
| [1500](bug-1500-split-title-total.md) | a split total above the header confirmed the misreading |
| [1501](bug-1501-resaved-id-after-trimming.md) | a re-saved file was still paid twice |
| [1502](bug-1502-ordinary-mapping.md) | an ordinary mapping stopped the gateway |
| [1503](bug-1503-title-conditions.md) | some conditions above the header were still ignored |
| [1504](bug-1504-character-reference.md) | a character reference in an id refused a valid file |
| [1505](bug-1505-correct-titles.md) | correct titles were refused |
| [1506](bug-1506-title-remedy.md) | the remedy for a title disabled a column |
| [1507](bug-1507-return-chain.md) | a return that named its banks only in its chain was paid to another |
| [1510](bug-1510-false-head-refuses-rotation.md) | one node's false head refused a key rotation |
| [1511](bug-1511-rate-limit-stops-rotation.md) | one node's 429 stopped a key rotation |
| [1512](bug-1512-silent-node-holds-rotation.md) | a half-silent node held a key rotation |
| [1513](bug-1513-pause-fails-later-files.md) | after one slow request verify listed intact files as damaged |
| [1514](bug-1514-silent-file-hides-archive.md) | one silent file hid every later file of its server |
| [1515](bug-1515-verify-blames-manifest.md) | verify blamed the manifest for forged files (partly open) |
| [1516](bug-1516-delayed-proof-outvotes-nodes.md) | one node's delayed proof outvoted two correct nodes |
| [1517](bug-1517-slow-archive-stops-new-files.md) | a slow archive made the export lose new blocks |
| [1518](bug-1518-forged-header-hides-archive.md) | a forged header in the first archive hid the second one |
| [1519](bug-1519-false-nonce-suppresses-submission.md) | one of two nodes suppressed a submission |
| [1530](bug-1530-acknowledged-transfer-not-found.md) | an acknowledged transfer was not found in a healthy network |
| [1531](bug-1531-pruning-fails-waiting-payments.md) | pruning during a read of incoming transfers failed waiting payments |
| [1532](bug-1532-incoming-older-than-outbox.md) | after a restart, the incoming page was older than the outbox |
| [1533](bug-1533-lagging-history-node-is-refused.md) | the only node with the history was refused for being a segment behind (partly open) |
| [1540](bug-1540-heron-outdated-anchor.md) | a slow boot node with an old checkpoint held a new heron (partly open) |
| [1541](bug-1541-heron-anchor-copies.md) | on a slow downlink, heron downloaded many copies of the anchor block (partly open) |
| [1542](bug-1542-heron-later-peers.md) | heron did not ask peers that connected during a slow state download |
| [1550](bug-1550-urgent-payment-stops-restarted-outbox.md) | one queued instant payment or void stopped a restarted gateway for good |
| [1551](bug-1551-failed-submission-passes-policy.md) | a payment whose submission had failed passed the policy |
| [1552](bug-1552-other-accounts-reported-as-settled.md) | a message for other accounts was called settled or `unverified` (partly open) |
| [1553](bug-1553-slow-links-count-as-wrong-clock.md) | slow links between members counted as a wrong clock |
| [1554](bug-1554-old-command-clears-policy-mark.md) | a command of 0.4.0 cleared an outbox's policy mark |
| [1555](bug-1555-claim-not-compared-for-instant-payment.md) | one gateway said conflict and the other `unverified` |
| [1560](bug-1560-split-total-with-remark.md) | a split total before a remark confirmed the misreading |
| [1561](bug-1561-stale-node-cancels-search.md) | beside a cut-off node, `governance submit` never found its final operation |
| [1562](bug-1562-gap-waited-for-a-slow-archive.md) | a new gap waited for a slow archive until the node pruned it |
| [1563](bug-1563-title-condition-dropped.md) | a title's status or currency was dropped (partly open) |
| [1564](bug-1564-latin2-name-as-utf8.md) | a name in ISO-8859-2 was taken for UTF-8 (partly open) |
| [1565](bug-1565-row-number-hides-split.md) | a part of an amount passed for the row's number |
| [1566](bug-1566-unavailable-file-hid-other-transfers.md) | one file with HTTP 403 or 500 hid the transfers of other files |
| [1567](bug-1567-forged-archive-failed-an-audit.md) | a forged first archive failed the audit of a correct node |
| [1568](bug-1568-unknown-label-as-value.md) | an unknown label was taken for a value |
| [1569](bug-1569-text-column-as-numbers.md) | a column of names counted as a column of numbers |
| [1570](bug-1570-voided-payment-leaves-queued-debits.md) | a payment that the policy fails to void is missing from queued debits and the funds check |
| [1571](bug-1571-dropped-request-passes-policy.md) | a payment passes the policy in an outage that drops packets |
| [1572](bug-1572-status-names-orphaned-block.md) | transfer status names a block that its own proof has passed |
| [1573](bug-1573-statement-refuses-slow-history-node.md) | a statement still refuses the only node with the history, if its links are slow |
| [1580](bug-1580-lost-file-waits-for-a-slow-archive.md) | a lost file is not noticed while a slow archive fills a gap |
| [1581](bug-1581-bad-manifest-fails-an-audit.md) | one bad or unreachable manifest fails an audit beside an intact archive |
| [1582](bug-1582-failing-server-holds-a-search.md) | a server that fails for every block file holds a search for all of them |
| [1583](bug-1583-resaved-sender-paid-twice.md) | a re-saved file with a non-ascii sender is paid twice |
| [1584](bug-1584-currency-symbol-in-its-own-cell.md) | a total's currency symbol or name in its own cell is ignored |
| [1585](bug-1585-total-confirms-two-split-accounts.md) | a total confirms a row with two split accounts |
| [1586](bug-1586-currency-name-below-labels.md) | a currency's name below a row of labels refuses a correct file |
| [1590](bug-1590-heron-state-on-slow-link.md) | on a slow downlink, a new heron downloads the state two or three times |
| [1591](bug-1591-late-majority-never-ready.md) | a launch with a third of the stake or less on time leaves the other nodes syncing (open) |
| [1592](bug-1592-connection-burst-ends-heron.md) | a burst of idle connections ends a heron that has few descriptors |
| [1680](bug-1680-answer-ignores-the-lock.md) | an answer allowed a segment that its lock refuses |
| [1681](bug-1681-late-vote-after-an-answer.md) | a late vote raised the lock after an answer |
| [1682](bug-1682-attempts-of-the-next-slot.md) | a faulty backup of the next slot could displace this slot's attempts |
| [1683](bug-1683-answer-to-a-replaced-request.md) | the answer to a replaced request cost a backup its builder |
| [1700](bug-1700-slow-second-node-delays-results.md) | a slow second node held the results that the current node had |
| [1701](bug-1701-currency-beside-total.md) | a currency beside a total depended on its cell |
| [1702](bug-1702-start-submit-hides-queued-payment.md) | an error of StartSubmit hid a queued payment |
| [1720](bug-1720-empty-slots-reset-forwarding.md) | slots of absent proposers reset the forwarding limit |
| [1721](bug-1721-late-segment-in-an-idle-network.md) | a late segment in an idle network waited for the next live proposer |
| [1722](bug-1722-old-signers-and-large-view-changes.md) | signers of 0.4.0 split their votes over new nodes' large view changes (open) |
| [1730](bug-1730-heron-headroom-in-a-drain.md) | heron's heap headroom for a high load also applied to a stall's drain |
| [1731](bug-1731-processors-without-adx.md) | most programs do not start on x86-64 processors without ADX (open) |
| [1732](bug-1732-reference-lacked-the-flush-rule.md) | the reference lacked a change of GRID-FLUSH-2 (partly fixed) |
| [1733](bug-1733-teal-headroom-after-a-short-stall.md) | teal's heap headroom for a high load also applied to a short stall's drain (partly fixed) |
| [1740](bug-1740-heron-grid-case.md) | heron misses a certificate in one generated grid case (open) |
| [1741](bug-1741-avx2-kernels-on-zen-3.md) | teal's and coot's AVX2 kernels were six times slower on AMD Zen 3 |
| [1742](bug-1742-teal-probe-test-surplus-peer.md) | teal's probe test failed now and then on a busy machine |
| [1743](bug-1743-planted-pause-defect.md) | the simulator no longer shows that it catches a missing pause rule alone (open) |
