# Bug 924: transfers go to a returned group instead of the slot's proposer

**Found by** `failures/proposer-paused.yaml` on 12 nodes, which had a p99 of 6.1 s against its limit of 3 s.

**How it showed.** A slot's draw was a group that was skipped as absent, so another proposed. The skipped group had just resumed voting. The substitute's segments then had about 12 transfers each instead of 125.

**Cause,** by inference. The slot's first segment changes `missed`, after which SET-3 on the head state names the returned group again.

**Fix.** SEGMENT-FORWARD-1 now says that within a slot the proposer is the head's. All three clients follow that. The scenario, now in `failures/`, then passed on 12 nodes with a p99 of 2.2, 1.8 and 1.6 s after its three pauses (one run).
