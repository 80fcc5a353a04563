# What the governance commands may take from a node

**The problem.** Payments were read through the verifier, and governance was not. One faulty node, anywhere in `--node`, could have money issued twice ([1260](bug-1260-submit-trusts-one-node.md)), fake finality ([1301](bug-1301-node-forges-finalized-operation.md)), or choose the lists that a bank signs ([1261](bug-1261-block-accounts-signs-unproved-list.md)). Bug 106 had been the same mistake, fixed at one call site. The root was `sdk.CallMostFinalized`, which ranked nodes by their own claims, so that the boldest liar won.

**The rule.** A payload, a final outcome and an account's index come from a proved state, or from blocks that hash to a proved root. Nodes are ranked by the proofs that they give. Nothing proves a head, so what only a head shows is the answer of most nodes, among those whose chain has the highest proved block. The draft's field for it is called `unprovedHead`.

| Option for the head | Verdict |
|---|---|
| Use none: draft at the finalized nonce | Safe, and the smallest. But a revocation must work in a stall, behind unfinalized operations, and on version 1 a second draft would wait for two epochs |
| Verify the head's signature | A faulty member can sign a head in its own slots, and a manifest would need a replay to check |
| Verify the approvals of each unfinalized operation, and apply them to the proved state | Exact for the lists, but a second state transition in a command |
| The most finalized node's head, as before | One node with a true proof can refuse every draft, and fake `--wait included` |
| Most nodes' head | Chosen. It cannot make a payload wrong, and one node of three cannot stop a command |

`block-accounts` replaces whole lists, so its nonce must be that of the state whose lists it copies. It now refuses while the member has an unfinalized operation.

**Wrong guesses.** The first version left out nodes by the age of their proofs ([1516](bug-1516-delayed-proof-outvotes-nodes.md)), kept asking them one after another ([1511](bug-1511-rate-limit-stops-rotation.md)), and took a refusal by one node for harmless ([1510](bug-1510-false-head-refuses-rotation.md)), although a key rotation is urgent.

**What remains.** With one node, or two of which one is faulty, a false head can still get a draft refused, or give it a useless nonce. With one node, `--wait included` is that node's word. Correct nodes that miss the probe timeout count as absent.

**Size and cost.** The package and its commands grew by about 180 lines, and the SDK lost `CallMostFinalized`, which no manual named. A draft and each submission download the head's manifest from every node instead of one, and each poll verifies a finality proof.
