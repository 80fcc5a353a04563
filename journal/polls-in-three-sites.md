# Polls and the slot's end on 600 nodes

**The questions,** which one machine cannot answer, since it cannot run 600 nodes at the full segment rate:

1. After a site's loss, do polls reach a quorum through the remaining links, how long does one take, and do backups poll beside working proposers in a burst?
2. Against 0.4.0 on the same hosts, what are the p99 of the standard load, a burst, a lost site with and without a burst, and 7,000 transfers a second?
3. With an MTU of 1,500, does the larger initial window help, or does a builder's burst of copies lose packets?
4. Do the existing fault scenarios still pass with polls, each on idle cores? The development machine had none.
