# Where the time goes

**The questions,** for one deployment of 600 nodes in three sites, which one machine cannot run at the full segment rate:

1. In each phase of a transfer, when have half, 90% and all of the nodes finished, and do the hosts compute, send, write or wait meanwhile?
2. Why did a segment of 4,073 transfers get no certificate when a site was lost in a burst?
3. What does a lost site cost the banks whose first node is in it?
4. Why do the slowest steady transfers come through two banks?
