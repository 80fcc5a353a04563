# Balances in the gateway

## Problem

A bank's review found no way to read a balance over HTTP. `account show` replays the blocks since the epoch's checkpoint for one account: 190 MB late in an epoch at 8,300 transfers a second.

## Options

| Option | Outcome |
|---|---|
| `Pool.GetAccount` for each request | Not built. It repeats that download, and waits up to a slot for a current proof. A position would repeat it for each account. |
| Balances in the outbox's file | Not built. It changes a format that holds payments, for data that can be recomputed. |
| Follow the member's accounts in memory from a checkpoint | Chosen. The outbox downloads the same blocks, so they mostly come from the verifier's cache. |

`sdk.AccountSet` replaced the replay of one account, so the ledger's rules are applied in one place for the commands and the gateway.

Reading every account at each start was a wrong default for a large network: with 10 million accounts it took 640 MB and 11 s of CPU time, and raised the gateway's memory from 40 to 179 MiB. Above a million accounts it now waits for the first request, unless a floor needs the metric.

The day's totals need the blocks from midnight to the checkpoint, up to 3.7 GB at the standard load. They are read only once someone asks, and the totals are null until then. Partial totals with a flag were rejected: a caller that ignores the flag would book a wrong number.

## Order of the reads

A balance and the queue cannot be read at one instant. The queue is read first, with the outbox's finalized position, and the balance must be at least that recent. A payment can then be counted twice, but not missed.

The first version only ordered the two reads. After a failover to a node that is behind, the balance could have lacked a payment that had left the queue. `singleflight` has the same fault: a caller can join a refresh that began before its payment settled. `sharedTask` shares only a run that has not begun.

## Figures

A devnet of 6 nodes with 6 s slots, and a member with 2,500 of 100,000 accounts. Single requests by curl, on a shared machine with a load average of 100 to 270.

| | Time |
|---|---|
| An account, the position, `/metrics` | 3 to 5 ms |
| The position while 50,000 to 80,000 payments are queued | 17, 31, 157 ms |
| The first position after a start, with 83 slots of the day to read | 113 ms |
| A receipt | 15 ms |
| A dry run of 100,000 rows from 2,500 senders, without and with `require_funds` | 6.2 and 5.9 s, mostly the wait for the next slot |

After that file had settled, the position equalled the genesis balances plus the day's credits less its debits, and the one account that was compared agreed with `account show`.

Wrong guess: that `--require-funds` could simply read the balances with a current proof. The check of the file has just waited for one, so the command waited two slots: 10.7 s, and 11.9 s for a dry run, which also checked twice. With the outbox's position as the bound it waits once: 3.4 s in one run, and at most a slot.

## A deadline 7 s ahead

Before segments, 87% of the messages with `RjctTm` 7 s ahead expired, because a payment had to wait for the next slot's block. The rule that the slot must end by the deadline is unchanged, and leaves at least 1 s. On the devnet above, all 1,200 such messages settled, sent at random times over a minute, half of them with whole seconds: p50 0.26 s, maximum 0.59 s.
