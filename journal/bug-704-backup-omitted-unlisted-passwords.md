# Bug 704: the documented backup omitted the passwords in `unlisted-*`

**Found by** an independent test of the operator's tools (model-labelled), as a lead.

**How it showed.** By the runbook's commands, neither archive had them.

**Cause.** The second archive named only `nodes/*/group.password`.

**Fix.** It has every `group.password` of the member directory.

**Test.** No Go test, because only the manual changed. The new command was run on a directory with both kinds.

**Cost.** None.
