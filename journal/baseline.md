# The baseline

The tag `baseline` is commit `6341eb32522ef1f7b5eb7c9a6d99866d06655fa0`, the first on which we ran `scenarios/twelve-nodes.yaml` with heron to a pass, with both values of `slots_per_checkpoint`: 333 transfers/s for three epochs, a node and a signer killed, and a new node joining. Each run settled 191,808 transfers, on an 8-core virtual machine. [docs/benchmarks.md](../docs/benchmarks.md) compares it with today's code.

Latency was at the protocol's floor from the start, because one signature for each key group lets every validator vote in every slot. So later work could not lower the main figure. It went into keeping that figure on 600 nodes, across sites and at fifty times the load, where the baseline's 295 to 383 ms of CPU a slot and its gossiped blocks would not have fitted.

Twelve nodes overstate the cost of a node in the full network. Each serves three or four banks, and builds or confirms a quarter of the blocks.
