# 1036: a gateway that was cut off from the network answered its health check with 200

**Found by** a review of the manual against the promises (model-labelled). A load balancer kept a gateway whose nodes were ready but reached nobody, while its sibling could have settled the payments.

**Cause.** The check asked only whether a node was ready, because a stall of the whole network should not take both gateways out of service.

**Fix.** Nodes report the stake that they reach. If finality lags by over two slots and no sampled node reaches over a third, the rest could be finalizing without them, and the check fails. With over a third, nobody can, and it passes as before. One node cannot fail it while another answers.

**Test.** `TestOneNodeCannotFailTheHealthCheck` failed without the check.

**Cost.** One status query to each sampled node for a health check while finality lags. If two thirds of the stake are down, every gateway is unhealthy: a site cannot tell that from being cut off. It still stores the payments that it gets.

**Not changed.** An accepted gap does not fail the check, for the reason in [763](bug-763-accepted-gap-reports-pending.md).
