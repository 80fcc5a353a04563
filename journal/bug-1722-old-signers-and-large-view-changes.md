# 1722: signers of 0.4.0 split their votes over new nodes' large view changes (open)

**Found by** an independent test of the polls (model-labelled).

**How it shows.** All nodes are upgraded, and no signer is. A proposer is paused in a burst of 12,000 transfers, and all nodes share 75 Mbit/s. Two backups signed in 9 of 16 tries, and 7 took 8.5 to 10.9 s. Over 8 s were 1 of 16 with 0.4.0 alone, and 1 of 8 with only new programs. At 100 Mbit/s it did not show.

**Cause.** A view change may now have 12,288 transfers, and the old signers' turns fit 1,024.

**Not fixed.** A node could keep the old limit for a signer that has never polled, but that code would only serve old programs. Upgrading the signers ends it.

**Test.** None: it needs the programs of two releases and a limited link.
