# 1160: signers took an outage for a round's duration, and proposed nothing for three times as long

**Found by** independent tests of the signer and of earlier fixes (model-labelled).

**How it showed.** After two outages of 15 slots, one block without a certificate stopped all proposals. Finality resumed 36 to 38 slots after all stake was back, against the promised 16.

**Cause.** There were three. Without usable nodes the signer forgets its highest certificate, so the returning nodes' old one counted as new, and the time since the vote became a sample of R. A pause between a vote and its certificate gave such a sample too. And SEGMENT-PACE-2 waited `3 * R` without a cap, while only a new certificate could lower R.

**Fix.** A vote gives at most one sample. A time of over four slots is no sample of R or T. The wait ends after four slots, the age at which nodes stop offering the block.

Clamping the samples instead was rejected: after an outage, four slots of R would still have kept every backup silent until three further certificates.

**The other waits.** The build timeout is at most a third of a slot, the failover's at most a slot, and SIGNER-BLOCK-4's 12 slots. G and C delay only segments of the running slot. In the nodes, t of SEGMENT-PUSH-1 had no cap, and has one now. The wait for a preview is [bug 1200](bug-1200-preview-blocks-backups.md).

**Tests.** `TestOutageIsNoSampleOfARound` (C was 24 to 720 s, against 0.1) and `TestMissingCertificateDelaysASlowNetworkByFourSlots` failed without the fix. The script passes.

**Cost.** A network whose block rounds take over 1.3 slots now proposes again after four slots, while a round may still be in progress. One whose rounds all take over four has no samples. That was not measured under overload.
