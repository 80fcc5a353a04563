# Bug 701: the runbook for going back left newer signers on older nodes

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** On a live network with nodes of 0.2.0, this version's signers finalized, but after a stop of 24 slots they did not resume in the 40 slots watched.

**Cause.** Those nodes report no clock stake (SIGNER-CLOCK-2), and the runbook gave no order for going back.

**Fix.** It takes the signers back first. It also runs `transfer resume` before a store is moved away.

**Test.** No Go test, because only the manual changed. In the same run, finality resumed with the signers of 0.2.0.

**Cost.** A signer that is newer than its nodes still has this limit.
