# Bug 655: orphaning a weak-key block halted finality

Found by a rerun of bug 340's script against its attempted fix (model-labelled). No release had it.

**How it showed.** In 3 of 6 runs, nothing was finalized in the 28 to 90 s observed after the upgrade. In two, heron also kept another head than coot and teal.

**Cause.** Half of the signers had voted on the weak-key branch with 0.1.0, and were locked on a certificate that only that branch had. Version 1 keeps no highest certificate, so no later block satisfied their locks. The design had considered only nodes that follow the rule from the start.

**Fix.** The rule was removed from the specification and the clients.

**Test.** None of its own: the code is gone.

**Cost.** [Bug 340](bug-340-weak-key-in-version-1.md) stays open.
