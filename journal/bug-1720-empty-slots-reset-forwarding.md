# 1720: slots of absent proposers reset the forwarding limit

Found by an independent test of the signer's polls and of forwarding (model-labelled). It was a regression of the fix of [bug 1286](bug-1286-burst-on-limited-links.md), and in no release.

**How it showed.** Three nodes each accepted 2,000 transfers a slot, with a block limit of 50,000 and spare CPU time. After all signers had paused for five slots, the network needed seven blocks to catch up; 0.4.0 needed two. With half of the signers down, up to 34,544 transfers of a node stayed pending while blocks had room.

**Cause.** FORWARD-3, step 7, measured inclusion by clock slots. Four empty ones put every loaded node into a backlog, and any two then reset its limit to 256. The rule took every empty slot for congestion.

**Fix.** A slot without a new head counts only while the node has a build limit (FORWARD-6), which late blocks set and absent proposers do not. All three clients follow that. [forwarding-feedback.md](forwarding-feedback.md#absent-proposers) compares the options.

**Test.** The conformance case `direct/forwarding_absent_proposers` fails on all three clients without the fix. `direct/forwarding_backlog` asserted the reset in a stall without a late block; it now imports one first, and expects the same limits. The script passed four times of four, twice in each of its modes, and that of 1286 five times of five.

**Cost.** None that these runs could show. Until a node has imported a late block, empty slots do not lower its limit, even if congestion causes them.

**What remains.** A stall that begins while a node has a build limit still resets its forwarding limit to 256.
