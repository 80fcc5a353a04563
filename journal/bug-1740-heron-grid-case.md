# 1740: heron misses a certificate in one generated grid case (open)

**Found by** `puddlewick fuzz --client bin/heron --kinds grid`, in case 3,402 of seed 1 at `b6bbeb38`, one of 11,920. heron of 0.4.0 differs there too.

**How it shows.** One step of the clock passes both the time of a flush and the end of the slots in which the segment's frames are accepted (GRID-FRAME-2). The reference, coot and teal then flush and have a certificate, and heron has none. The segment is over two slots old by then.

**Cause.** Not established.

**Test.** No expected failure; that command shows it.
