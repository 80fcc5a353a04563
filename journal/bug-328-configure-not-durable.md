# Bug 328: a power loss left empty configuration files

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** After a power loss that followed `member configure`, the YAML files and the copied contributions were empty, and a repetition kept them. After `genesis assemble`, `network.yaml` was missing.

**Cause.** Neither those files nor their directories were fsynced.

**Fix.** They are written atomically and fsynced with their directories. `member configure` takes an empty YAML file as missing, and always writes the contributions.

**Test.** `TestConfigureRewritesFilesThatAPowerLossLeftEmpty`, which failed before the fix. It shows the repair; only the finder's script, which cuts the power of an ext4 image, shows the fsyncs.

**Cost.** About two fsyncs for each founder and node. A devnet's configuration files stay unsynced, like its keys.
