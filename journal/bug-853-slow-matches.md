# Bug 853: `/v1/matches` was slow for unpaid transactions

**Found by** an independent test of the bank's tools (model-labelled).

**How it showed.** In a stall, 5,000 unpaid transactions took 57 s, against a documented 21 s.

**Cause.** Each lookup had its own request time, so each 256 waited for new evidence.

**Fix.** The lookups of one message share its time (`Filter.RequestTime`). In a stall the request now gets 503 after one timeout.

**A wrong guess.** Deleting the confirmation of a stall was expected to end this. It would have made it the normal case: in protocol version 3 every negative answer waits for the next slot, so 5,000 would have taken 20 slots on a healthy network.

**Test.** `TestUnpaidTransactionsOfAMessageShareOneProof` fails without the fix. Its first form passed without it too, because it ran in slot 0, which the genesis closes.
