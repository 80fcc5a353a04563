# Bug 549: a site whose clocks drift ahead silences its signers (open)

Found by an independent test of the fixes of the signer and the tools (model-labelled).

**How it showed.** Half of the stake drifted 70 slots ahead. After the correction, finality took those 70 slots to return.

**Cause.** Any recent head confirms a signer's clock (SIGNER-CLOCK-2), and the site's own blocks supply one.

No fix was tried. Confirming only by certificates would catch small steps, but a slewed clock takes the monotonic clock along. `TestDriftingMinorityMovesNoWatermarkFarAhead` is the expected failure.
