# Segments on 600 nodes in three sites

**The question.** One machine cannot run 600 nodes at the full segment rate, and 120 nodes differ from 600 in ways that bear on the targets. A member then has one node in each site, so its push cannot miss a live node, and its votes need no sum across sites. At 600, where does a segment's time go, does pacing leave 16 segments a slot, and does a push still reach a quorum when a site is lost?

**The network.** 40 hosts of 4 cores with 15 nodes each, in sites of 14, 14 and 12 hosts. Each member has nodes in all three. The recorder and all 40 banks run on one more host in the first site, which also has each bank's first node.
