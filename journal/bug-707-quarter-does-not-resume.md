# Bug 707: a quarter of the stake no longer resumes blocks after a full stop (now an assumption)

Found by an independent review of the changed promises (model-labelled), by reading.

**How it showed.** `stale-nodes.yaml` expected unfinalized blocks from 30% of the stake, and now expects none. Finality needs two thirds, as before.

**Cause.** It is the cost of two fixes: readiness needs over a third of the stake (bug 209), and a signer's clock three fifths (bug 212).

**What changed.** With [relayed clocks](signer-clocks.md), more than half of the stake suffices instead of three fifths (`TestMajorityOfSignersProposesAfterLongOutage`).

**Why it cannot go lower.**

- At most a third: the other two thirds may have gone on finalizing out of reach. A node that became ready would then be far behind the head (P4), and a signer whose record is old could sign a slot twice (P3, [bug 706](bug-706-fence-of-old-record.md)).
- From a third to a half, after 16 slots: "the network was down for an hour" and "our clocks are an hour ahead" give a restarted site exactly the same inputs. Signing in the second case stops finality for that hour ([bug 528](bug-528-lone-site-with-wrong-clock.md)). Blocks without votes would not avoid that: nodes that store a future block confirm no restarted signer's fence until its slot (REQ-TIME-1). Waiting in the first case delays no payment, since half of the stake finalizes nothing.

It is now assumption A7 in docs/promises.md.
