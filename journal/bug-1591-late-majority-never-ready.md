# 1591: a launch with a third of the stake or less on time leaves the other nodes syncing (open)

Found by an independent test of late starts (model-labelled). It is an undocumented case of [539](bug-539-restart-across-genesis.md).

**Steps.**

1. Create a devnet of 12 nodes in 4 members, with 1 s slots. Stop it before its genesis, and delete all stores.
2. Remove other members' nodes from each `signer.yaml`, as SIGNER-NODES-2 requires in production.
3. Start member 0's nodes and signers before the genesis, and all others in the middle of slot 3, without `--assume-synced`.

The nine late nodes stay `syncing` (heron logs `too_few_vouch`), and nothing is finalized: 2 of 2 runs in version 3, for 38 and 53 slots, and 1 of 1 in version 1. With two members on time, the late nodes are ready in 1.5 s. **0.4.0 has it too.**

**A variant that is new.** With 8 nodes, `--protocol-version 1` and the devnet's own signer lists, the late signers use member 0's nodes. The chain then finalizes each epoch, and the six late nodes follow its head, but never become ready (4 of 4, for up to 53 slots). With 0.4.0 they are ready within 6 s (2 of 2), and so they are now in version 3. Only development networks allow such lists.

**Promise.** A8 and the launch manual ask for `--assume-synced` only if the network "was not running at its genesis time". They do not say that this takes over a third of the stake. Progress only.

**Cause.** Only a node that has been ready vouches, and the nodes that were on time have a quarter of the stake. In the variant, [1107](bug-1107-coot-certified-head.md)'s fix has removed the other way to readiness: it needs a finalized horizon of the last two slots, and the epoch finality of version 1 did not meet that here.
