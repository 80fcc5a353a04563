# Segments on 600 nodes in three sites

**The question.** One machine cannot run 600 nodes at the full segment rate, and 120 nodes differ from 600 in ways that bear on the targets. A member then has one node in each site, so its push cannot miss a live node, and its votes need no sum across sites. At 600, where does a segment's time go, does pacing leave 16 segments a slot, and does a push still reach a quorum when a site is lost?

**The network.** 40 hosts of 4 cores with 15 nodes each, in sites of 14, 14 and 12 hosts. Each member has nodes in all three. The recorder and all 40 banks run on one more host in the first site, which also has each bank's first node.

## The first run

One deployment at `6c95a997`, one short recording for each row. Every promise held and every result was right. The hosts' tunnels took a sixth of their CPU time, the nodes and signers a third.

| | p99, s | Segments a slot | From the signature, p50 ms: imported, certified, finalized |
|---|---|---|---|
| The chain's first 12 slots | 0.99 (p50 0.67) | 15.9 | 137, 274, 436 |
| A 10x burst | 2.56 | 5 to 7 | about 500, 700, 870 |
| Others during a file of 72,000 rows | 4.08 | 7 to 8 | about 500, 680, 850 |
| The minute after the site's loss | 12.1 | 13 | 149, 320, 517 |

A round takes 145 to 160 ms, because a member's own votes cross between sites before its sum and the certificate do. The slowest steady transfers just missed a slot's last segment, and the initial one was signed 50 ms later than the others.

**The wrong guess** was that a lost site would break the push, since both of a member's pushed links are dead with a probability of 7.5%. The fallback to gossip was built for that, and segments flowed. **The 12 s came from two backups that signed within 13 and 34 ms of each other,** in two slots in a row, although their views should be 562 ms apart. The votes split 278 to 142 and 221 to 199, with 400 needed. Both slots fit one explanation: the timeout has twice the signer's own pacing delay, which is four times a noisy measurement, and the two signers' values differed by one step.
