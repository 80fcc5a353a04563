# 1262: the runbook for lost disks compared slots, and a settled payment vanished

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** Three sites stopped within one slot, and two lost their disks. Both checks of the runbook passed, and the network resumed without a payment whose receipt still verified.

**Cause.** The steps were written when a slot had one block.

**Fix.** They compare `head_position`, `finalized_position` and the results' `block_position`. The other procedures use slots only to wait or to describe.

**Test.** `TestOutageRunbookComparesFieldsThatDistinguishSegments` reads the runbook's fields, and failed without the fix. The script, which follows the runbook, passes.

**Cost.** None. It is still a procedure: no rule can tell this case from a network that never had the block (bug 660).
