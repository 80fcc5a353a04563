# Instant payments

## The problem

A trial as a member bank showed that no bank could offer customer payments. The pacs.008 needed a channel that 40 banks had to build themselves. Money was final before the beneficiary's bank was asked. A "return" of 1,250.00 settled against a payment of 12.50.

## The design

Ask first, then pay, as FedNow does ([the manual](../docs/bank/instant-payments.md)). The hard part is that each bank runs two gateways that do not communicate, and that neither may keep customer data. So **an outcome depends only on the message and the finalized chain**.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When may the payer say `RJCT`? | Only when the UETR is decided on the chain. A refusal or a timeout sends a void, which competes with the other gateway's payment | On the refusal, the timeout or a passed expiry: the other gateway may have paid, and a transfer that was included in time settles after a stall. Each of these broke an invariant in a randomized model |
| How does the beneficiary know which message a transfer pays? | A claim before the transfer, with 30 bits of the message's hash and a 32-bit code that only an acceptance reveals | The hash alone: a payer can grind two messages with equal bits, and have one transfer credited twice. Stored acceptances: the second gateway lacks them |
| One transfer or two? | Two | One `expiry_slot` cannot hold both an expiry and a tag |
| How are returns capped across gateways? | The bank numbers them, the number gives the UETR, and each needs the decisions of all lower numbers | A UETR from the message's id: two gateways each see room for 60% |

## In the outbox

The outbox had claims already, for payments with both details and a time limit. An instant claim reuses their rules: it is derived directly before its payment and with its stamp, so both are `unchecked` together. The file needed no new frame.

- An instant payment is stored without a digest, and is recognized by the claim before it. Storing the claim's value in the digest was considered, but a retry after a rotation of the beneficiary's key has another code, and would have been a conflict.
- A void replaces an unsigned payment through one frame of payments with the same UETR. A removal and an addition are two frames, and a crash between them would lose a queued payment without a result.
- A caller can be waiting on a void that then loses to another gateway's payment. The first draft gave that caller a conflict even if the winner was its own payment. The entry now takes the winner's terms.
- The ledger *settles* a transfer with `expiry_slot` 1 in slot 1. The outbox reads such a void as expired.
- A payment that another account's void had ended was `uetr_conflict`, after which a bank may never pay it under a new UETR. It is now `expired`. A call that is waiting at that moment still gets the conflict, and `expired` when it is repeated.
- Waiting callers re-read their UETR after each finalized read, instead of registering with it. At 2,000 payments a second, `WaitForPayerOutcome` and the whole loop took 3% and 4% of the gateway's CPU time.

## In the gateway

- An unknown account first gave 400 after one refresh of the owners. A lagging gateway could thus have told a bank that an accepted item was invalid. It now needs a current proof, and gives 503 without one.
- A stored item is checked against its own id, not against the mapping. Otherwise an edit of the mapping would hide the outcome of a payment that has settled.
- The inbox holds a message only while a request for it is open. Holding it until the expiry would let each member pin 400 × 14 s × 64 KiB, or 370 MB; the 256 open requests bound it at 16 MB.

## Measurements

`bench/instant` on 11 cores that ran nothing else: 12 nodes in three sites, 6 s slots, one gateway for each of 11 members, 80 ms of round trip between sites and between gateways, and 200 ms for a bank to decide. Each load ran for 30 s with three seeds, and every payment settled at both banks.

| Load | Payer's p50 | Payer's p99 | Maximum | Idle cores, first run |
|---|---|---|---|---|
| 333/s among all | 0.64, 0.65, 0.65 s | 0.85, 0.85, 0.86 s | 0.94 s | 5.3 |
| 2,000/s from one gateway to ten | 0.84, 0.79, 0.84 s | 1.15, 1.03, 1.19 s | 1.5 s | 2.1 |

At 2,000/s the payer's gateway takes 0.91 to 0.95 ms of CPU time for each payment, or 1.9 cores.

The earlier runs were on nine cores that other networks were using too. They show what a lack of CPU time does.

| Load | Network | Idle cores | Payer's p50, p99 |
|---|---|---|---|
| 30/s among four members; 80 ms between gateways, 200 ms to decide | 12 nodes in three sites, 80 ms apart | 1.2 | 0.70 s, 1.01 s |
| 600/s from one gateway; no delays | 4 nodes | Not read | 0.34 s, 0.60 s |
| 333/s; both delays | 12 nodes in three sites, at a lower priority | Under 1 | 7.0 s, 12.7 s; all settled |
| 2,000/s from one gateway; both delays | 4 nodes | 0.6 | 57% `RJCT` (`TM01`, `AB05`), and no disagreement between the banks |

The payer's profile is flat: parsing XML 22%, the collector 19%, and most of the rest HTTP/2. The collector scans the stack of every waiting request while the live heap is small.

| Change | Payer's CPU time for each payment |
|---|---|
| `GOGC=400`, one pair of runs at 1,200/s | 1,120 to 812 µs. Not adopted: it would also multiply a queue of a million payments |
| A ballast of 64 MiB, three alternating pairs at 600/s | 945, 1,033 and 1,211 µs to 880, 882 and 871 µs. Adopted |

The default `--peer-rate` was 200, which is exactly each member's share of 2,000 payments a second to ten. A queue with Poisson arrivals at its service rate never drains, so the default is now 400. That is argued: 200 was not measured on idle cores.

A gateway has no early refusal in an overload. In the starved run, 69% of the rejections were `TM01`: the message was past its timeout when a gateway first examined it, so a limit on open requests would not have reached them. A limit small enough to matter would also reject a burst that the other bank can answer within 7 s.

720 messages for `/v1/payment-files` with `RjctTm` 7 s ahead, 50 ms apart over six slots of 6 s, all settled on four nodes.

## Tests

`TestRandomInstantPaymentsHaveEqualOutcomes` runs the real outbox through two contents, two accounts, voids, lost and shared files, and reorgs; 100 seeds pass. Its first form asked only about the content that a step had used, and missed a mutation that reports `RJCT` for a queued void. It now asks about all four contents.
