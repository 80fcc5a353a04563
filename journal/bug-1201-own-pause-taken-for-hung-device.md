# 1201: the outbox took its own pause for a hung key device

Found by an independent test at full size (model-labelled).

On a starved machine, `Submit` refused five rows. It is the probable cause of 1013, in which 105 payments were never signed. That error was not recorded, so this is not established.

**Cause.** That of [1146](bug-1146-pause-counts-as-key-failure.md).

**Fix.** The same.

**Test.** The same.
