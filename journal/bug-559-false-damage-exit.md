# Bug 559: teal took a deleted branch for damage

Found by an independent test of the nodes' later fixes (model-labelled).

**How it showed.** It exited with `stored data is damaged` when a partition healed during submissions.
