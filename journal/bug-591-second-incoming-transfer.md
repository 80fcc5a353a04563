# Bug 591: a sender's second settled transfer with one UETR was hidden

**Found by** an independent reading of the bank tools (model-labelled), and then reproduced. Software without an outbox paid 7.00 and then 12.50 under one UETR. `/v1/incoming/{uetr}` listed only the first, and the message for the second was a `mismatch`.

**Cause.** `findRecords` keeps one record for each sender. That suits the question whether an account has used a UETR, but not a list of credits. The file had both records.

**Fix.** A lookup of incoming payments returns every settled transfer. A match and its stored digest select the transfer by its terms.

**Test.** `TestEverySettledTransferOfSenderIsListedAndMatched`.

**Cost.** `mismatch` says that no transfer has those terms, so it now needs a current chain, as `not_found` does.

**Alternatives and mistakes.** Two transfers with the same terms still match only one message; a second with other details is a `duplicate`. Binding it to the second transfer would make `payment.id` depend on the order in which each gateway saw the messages.
