# One reader for files, instant payments and returns

**Problem.** Each entry point had its own subset of the checks. A return had a second reader ([1242](bug-1242-return-to-another-bank.md), [1243](bug-1243-return-unknown-elements.md)), and an instant payment turned the date checks off and restored one ([1244](bug-1244-instant-processing-date.md)). The beneficiary's gateway ignored every restriction.

**Design.** `pacsReader` checks every header and transaction. `messageKind` has what differs: names, known children, and how ids and accounts are read. The date check is a parameter. Both gateways call `checkMessage`.

| Exception | Reason |
|---|---|
| A return has no envelope | It never had one |
| An instant payment's dates are within a day of its start | Both banks must get one result, whatever their clocks and zones |
| The beneficiary does not judge unknown envelope elements or clearing codes | They are the payer's conventions, which its options name |
| `/v1/matches` ignores when and where to send | It pays nothing. It does refuse tests, copies and unknown envelopes |

**New refusals are restrictions, not errors.** An error would answer 400 for a message that 0.4.0 has paid, and the bank would take it for unpaid. `TestNewRefusalsKeepTheIdentityOfPaidMessages` pins the UETRs and digests. Only the new limits of size, and a repeated element among a return's agents or original amount, are errors.

**Test.** `TestEveryEntryPointRefusesEveryMutation` crosses 60 mutations with three entry points. On fc491c25, 62 of the 180 were paid.

On a devnet, seven files that are now refused, five CSV and two XML, were paid with 0.4.0. The new program reported each as known, with that outbox and with an empty one.

## Cost

The readers did not become smaller. The second reader of returns (57 lines) and the hook for instant payments are gone, but the new checks and limits outweigh them: the package grew from 4,347 lines to 4,570. With [the CSV rule](csv-row-rule.md) and a later correction of its titles, it has 4,608, against 4,289 in 0.4.0.

CPU time of a program that only reads, in three alternate runs on two cores of a shared machine. Rows with one message of 64 KiB include about 10 ms for the program's start.

| Input | fc491c25 | New |
|---|---|---|
| A pacs.008 with 100,000 transactions | 5.36 to 5.47 s | 5.17 to 5.63 s |
| An instant payment, mean of 5,000 | 112 to 117 µs | 51 to 88 µs |
| A return, mean of 5,000 | 34 to 37 µs | 39 to 45 µs |
| 2,200 empty transactions after a long agent | 3.6 to 3.8 s | 11 ms |
| 8,000 elements in a namespace of 28 KB | 11.8 to 15.2 s | 11 to 12 ms |
| 12,000 elements in two namespaces of 240 bytes | 142 to 164 ms | 23 to 32 ms |
| 2,400 XML declarations | 201 to 214 ms | 10 to 12 ms |
| 15,000 elements in the transaction | 28 to 38 ms | 28 to 35 ms |

Remembering only the last namespace left the two that alternate at 89 to 104 ms.
