# Bug 679: spare nodes with slow clocks made a stall last

Found by an independent test of the attempted fix of bug 549 (model-labelled). No release had it.

**How it showed.** After a stall of over 8 slots, nothing was finalized in 60 slots. Without that fix it took 3.

**Cause.** A node cannot tell that it is ahead from that its peers are behind. The slow nodes counted with their members' stake although no signer used them, so the correct nodes stopped building.

**Fix.** The rule was removed from the specification and the clients. Bug 549's stall ends by itself, and this one did not.

**Test.** None of its own: the code is gone.

**Cost.** Bug 549 stays open.
