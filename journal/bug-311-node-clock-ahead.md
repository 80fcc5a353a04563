# Bug 311: a signer stayed on nodes whose clocks were ahead

Found by an independent test of consensus (model-labelled).

**How it showed.** A signer stays on nodes whose clocks are ahead, and stops voting.

**Cause.** A node reported only its peers' clock, which was right.

**Fix.** It also reports its own (frame 45), and is unusable if that is over 4 slots off (SIGNER-NODES-1).

**Test.** `TestSignerLeavesNodeWithWrongOwnClock` failed before. The script and its control pass.

**Cost.** 29 bytes for each status. A lead remains: in one of two runs with nodes just under 5 slots ahead, signers kept returning to them.
