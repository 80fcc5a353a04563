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

## What remains

- A node can omit a feed item. The outbox notices, because its tip stops; a reader of incoming transfers does not. A proof would need every block and every account's member.
- `statement`, `transfer status` and `account show` believe their node, the last two unless given `--verify`.
- `Client.GetHandoffsBefore`, which `audit` and the checkpoint download use, still collects handoffs before they are verified.
- With `required-clients: 1`, one node's header with a huge `justified_slot` raises the stored fence, as SIGNER-FENCE-1 requires. That stops the signer until its record is removed, and cannot make it sign twice.
- The signer ignores reports of its group's votes until its fence is set. SIGNER-DUPLICATE-1 can be read to require an exit then, but a signer that has lost its record would exit on its own earlier votes.
- `govulncheck` could not reach its database, so the modules have not been checked for known vulnerabilities.
