# Review of the signer and the outbox

## Problem

The signer and the bank's outbox hold the keys, and each takes its input from nodes. This review read both against the spec and asked of every value: what happens if one node gets it wrong? Each finding has a test that failed before its fix. Severity is model-labelled.

## The serious finding: a result was one node's word

The outbox's argument shows that no account pays one UETR twice, and it holds. But the outbox stored the feed's results unchecked, and the manual says to repeat a rejected payment under a new UETR. So one wrong node could still cause a second payment, or lose one.

| A node reports | Effect | Test |
|---|---|---|
| A settled payment as `rejected` | Stored for good. The bank pays again under a new UETR | `TestFalseRejectionIsNotAResult` |
| A transfer that it withheld as `settled` | The payment leaves the queue unpaid, and the tip leaves the chain | `TestSettlementOfAWithheldTransferIsNotAResult` |
| A changed or invented incoming transfer | The bank books money that it never got | `TestFeedIsProvedAndFailsOver`, `TestFeedRefusesHeadersOffTheFinalizedChain` |
| A cursor far in the future | It is stored, and the feed stays empty on every node | `TestFeedIsProvedAndFailsOver` |

| Option | Why not, or why |
|---|---|
| Keep it as a documented limit | A wrong result under default settings is a fault. |
| Ask a second node | It needs two, and a member's nodes may share a client or an intruder. Not built. |
| A receipt for each queued payment | It hashes the block once for each payment, and leaves results learned from history, and incoming transfers, unproved. Not built. |
| **Prove each page** | Chosen: one finality proof, the headers down to the first item, and each block that has an item. A page that fails is read from the next node. |

A pool without a verifier refuses to read a feed, so there is no unproved default.

The cost, on six nodes with 20,000 validators and 100,000 accounts, on a shared 32-core machine with a load average of 68, in seconds:

| Command | Before | After |
|---|---|---|
| `transfer send` with one UETR, three times alternately (the first run of each creates its outbox) | 0.15, 0.05, 0.07 | 0.39, 0.32, 0.28 |
| `feed` of 30,000 items from heron, coot and teal, one run each, with identical output | 0.65, 0.62, 0.81 | 1.05, 0.95, 2.00 |

Each command now computes the genesis state once. Not measured: a new outbox on a long chain. It downloads every block that has a transfer of its member, about 260 KB each at the standard load.

## Other findings

| Severity | Finding | Fix | Test |
|---|---|---|---|
| High | `slashing-protection export group.json` replaced the keystore, the only copy of the key, and exited 0 | It replaces only an earlier export of the same group | `TestExportReplacesOnlyAnEarlierExport` |
| High | The outbox skipped history as soon as *any* node lacked it, and up to the current node's earliest slot. It then accepted a paid UETR for another account | It skips only what every node lacks. A node that is down now delays that | `TestHistoryThatANodeKeepsIsNotSkipped` |
| Medium | A response of 3 MB, `[{},{},...]`, made the SDK allocate 1 GB. The limit was 64 MiB | Lists are refused at the 10,001st item, while decoding | `TestLongListIsRefusedBeforeItIsDecoded` |
| Medium | Every SSZ response could have 1 GiB | 64 MiB for proofs and chunks, 128 MiB for blocks | `TestOversizedProofIsNotReadToItsEnd` |
| Medium | A false `set_number` made the verifier collect up to 65,536 handoffs before it checked one | Each response is verified before the next request | `TestInvalidHandoffEndsTheDownload` |
| Medium | An answer with `rejected` but not `finalized` became a payment's status after a timeout | Only `pending` and `included` are taken from such an answer | `TestUnfinalizedAnswerIsNeverReportedAsAResult` |
| Medium | One wrong answer about an account's member was stored for good, and its results never arrived | The repair of a tip corrects the member | `TestWrongMemberOfASenderIsCorrected` |
| Medium | One `Retry-After` could suspend a feed for 18 hours | At most 30 s | `TestErrorResponseIsBoundedAndEscaped` |
| Medium | `WaitForTransfer` never left a node that was cut off | It moves on every 30 s | `TestWaitForTransferLeavesAStalledNode` |
| Medium | A world-readable password file was accepted, although the less valuable `signer.key` was refused | One check for both | `TestStartErrorsNameTheCause` |
| Low | A `signature-log` that named another file ending in a newline, such as the keystore, was appended to | The start of the file is checked too | `TestSignatureLogRemovesOnlyIncompleteLastLine` |
| Low | A node that alternated its state wrote a warning for each status into the signer's log | One for each connection and slot | `TestFlappingNodeCannotFillTheLog` |
| Low | A node's error text put line breaks and terminal commands into errors | Control characters are removed | `TestErrorResponseIsBoundedAndEscaped` |

## Read without a finding

No way to make the signer sign twice was found. The record is durable before every signature, a failed write is final, and slots from nodes are bounded before they reach the fence. Frames are bounded before allocation, and reports, routes and queues have limits. TLS pins the node's key in `VerifyConnection`, which runs despite `InsecureSkipVerify`. An EIP-3076 import only raises the record. These are results of reading, beside the existing tests.

## Queries are proved by default

`statement`, and `transfer status` and `account show` without `--verify`, returned one node's answer. `audit` and `checkpoint export` collected handoffs before verifying them, and accepted chunks of 64 MiB under a manifest that nothing had proved yet. Now each response with handoffs is verified before the next request, a chunk has at most 294,912 bytes, and `--verify` is gone (`TestQueriesDoNotTrustTheNode`, `TestInvalidHandoffEndsAuditAndCheckpointExport`).

| Option for balances and statements | Why not, or why |
|---|---|
| Make the old `--verify` the default | It proves the epoch checkpoint, so a payment that has just settled is missing from the balance. |
| The proved feed | A node can omit an item, and at the standard load every block has an item of every member anyway. |
| **The checkpoint's account, and every block since** | Chosen. Nothing can be omitted, provided that the parent of the first header is checked too (`TestAccountHistoryRefusesOmissionsAndChanges`). A statement downloads every block from the start of its period. |

On four mixed nodes with 100,000 accounts, one-second slots and a load average of 50 to 95 on 32 cores, `account show` took 0.2 to 0.7 s, and a statement of 100,007 entries out of 300,000 transfers took 1.7 s. A status of `superseded` has no proof, and is now an error.

Single runs of `transfer import` with 100,000 rows on that network, one after the other and with proved results, in seconds:

| Senders | Dry run | Until acknowledged | Rerun until finalized |
|---|---|---|---|
| 1 | 0.6 | 5.6 | 9.3 |
| 2,500 of one member | 1.1 | 5.3 | 10.0 |
| 100,000 of 40 members | 20.6 | 10.0 | 28.3 |

The last dry run read the feeds of 38 new members, and downloaded and hashed the same blocks for each. With a cache of verified blocks, a new outbox read 40 feeds of 300,000 transfers in 31.2 and 31.8 s, against 61.4 and 48.3 s without it, alternately. The rest was not profiled, and the table was not measured again.

## What remains

- A node can omit a feed item. The outbox notices, because its tip stops; a reader of incoming transfers does not. A proof would need every block and every account's member.
- With `required-clients: 1`, one node's header with a huge `justified_slot` raises the stored fence, as SIGNER-FENCE-1 requires. That stops the signer until its record is removed, and cannot make it sign twice.
- The signer ignores reports of its group's votes until its fence is set. SIGNER-DUPLICATE-1 can be read to require an exit then, but a signer that has lost its record would exit on its own earlier votes.
- `govulncheck` could not reach its database, so the modules have not been checked for known vulnerabilities.
