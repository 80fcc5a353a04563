# A bank's commands with 10 million accounts

**Problem.** Every command that verifies a proof decoded and hashed the whole genesis, and kept it: `receipt verify` took 13.6 s of CPU time and 1,947 MiB, against 0.2 s and 45 MiB with 100,000 accounts. An outbox 16 slots behind a checkpoint also downloaded every account, 641 MB. The target is twice the time at 100,000 accounts, and 200 MiB, with the same proofs.

## The genesis

A verifier needs three things of it: the validator set, a few accounts, and the member of **every** account. The last tells which transfers of a block are the bank's, and an outbox that missed one could pay its UETR again.

| Option | Result |
|---|---|
| The genesis manifest in the network directory, and chunks on demand | The pinned root proves it, so anyone may supply it. But one slot at the standard load touches most of the 2,442 chunks, at 4 ms each |
| A table of members in the network directory | The root does not prove it without every account. Members compare only `genesis_root`, so whoever hands them the directory could forge it |
| Ask a node for the members | Unproved |
| **An index that the bank's machine computes once, and caches by the root** | Chosen. One byte for each account and the manifest, 10 MB |

Loading it checks a CRC and the manifest's root, and the configuration against the manifest. A damaged or missing index is computed again, chunk by chunk: 10.2 s of CPU time and 148 MiB, once. A balance is read from `genesis.ssz` and checked against its chunk's root. A key is read unchecked, because a wrong one only makes the outbox ask a node.

## The other costs

| Cost | Change |
|---|---|
| The skip to a checkpoint | Its threshold grows with the accounts, to 1,600 slots, and it downloads only the chunks that differ from the genesis |
| The gateway's check of `--member` held all keys | It scans the file until the first match |
| `account list` held the whole state | It streams the chunks |
| Credentials and `member configure` downloaded the finalized and the head state for their registries | Two manifests |
| A reader made one request for each segment | One for each slot that it needs most of. A feed of 16 slots at the standard load took 152, 158 and 182 ms of CPU time instead of 227, 233 and 226. `transfer send` after 20 idle seconds made 16 and 22 requests before its submission instead of 66 and 62 |

The slot's request counts as the download of its first segment. Otherwise 40 outboxes that share a verifier would each download the slot.

## Result

Three nodes, 20,000 validators and 6 s slots, on shared cores, so CPU time in ms is given; three alternating runs.

| | 100,000 accounts | 10 million | MiB |
|---|---|---|---|
| `transfer send` | 38, 46, 37 | 52, 51, 54 | 25; 35 |
| `transfer status` | 30, 33, 32 | 44, 49, 42 | 23; 33 |
| `receipt get` | 31, 39, 34 | 57, 59, 46 | 23; 33 |
| `receipt verify` | 26, 28, 32 | 55, 42, 44 | 21; 32 |
| `account show` | 46, 42, 44 | 58, 54, 54 | 24; 34 |
| `feed` under the standard load, two runs | 219, 334 | 147, 234 | 39; 56 |
| A new gateway until it is healthy, wall time on new chains, two runs | 134, 81 | 74, 100 | |

The rest of the difference is reading the index. **These still miss the target:**

- The first command on a machine.
- `account list`, 13 s of CPU time and 142 MiB, and the gateway's first request for balances. A member's keys and balances have no smaller proof than all chunks.
- An outbox that is over 1,600 slots behind, or new on such a chain, downloads every changed chunk. The member's window of references could prove that it has sent nothing, but that would be a second argument for paying once.
- Each process downloads the accounts that were opened after the genesis, once a block names one. A cache of them would have to outlive a change of the pin.
- `governance create open-accounts` reads the member's keys as `account list` does, unless `--reuse-keys` is given.

## Governance, and a member's accounts

| Cost | Change |
|---|---|
| `governance create` downloaded the head state, 640 MB, and the reference cloned it | The manifest and the one account that the operation changes, which the reference sees as account 0. A change of the set also gets the validators |
| `governance show`, `sign` and `merge`, `credential revoke` and `checkpoint` built the genesis state | The index, which has every owner |
| An account took seven hashes | Four: the right half of its tree depends only on its member. 4,096 accounts took 3.0 and 3.1 ms instead of 4.9 and 5.1 |
| `account list` and the gateway's balances read every chunk | Only those that have an account of the member, by the index. A real genesis lists one member after another, so that is the member's share. A devnet interleaves them and gains nothing |

## The first command and `account list` cannot reach the target

One node, and a genesis that lists 40 members one after another, as a real one does. CPU seconds on shared cores, three alternating runs.

| | 100,000 accounts | 10 million |
|---|---|---|
| The first `account show` | 0.16, 0.21, 0.19 | 6.9, 6.7, 6.7 |
| With one hash less for an account that has never sent | 0.16, 0.17, 0.17 | 5.4, 5.9, 5.8 |
| `account list` | 0.06, 0.06, 0.06 | 1.70, 1.75, 1.67 |
| With that, and buffered rows instead of a system call for each cell | 0.04, 0.05, 0.05 | 0.69, 0.68, 0.74 |

The wrong guess was that proofs dominate `account list`. That holds only on a devnet, where every chunk has every member. Here it proves 62 chunks, and prints 250,000 rows instead of 2,500: its cost follows its answer.

Two thirds of the first command were inside the hash function. The pinned root proves the owners only through 40 million hashes, which is 2.8 s at the 70 ns of an idle core, against a target of 0.35 s. No redesign below was built; each fails by its argument.

| Redesign | Why not |
|---|---|
| Ship the manifest, and prove only the chunks that a command reads | It serves `account show` and `receipt`, but `transfer send` needs the member of every sender in a block. The cost would only move to the first payment |
| Ship the first account of each member, and prove the chunks at the boundaries | No rule makes a member's accounts consecutive, so that proves nothing about the chunks between. One missed account could pay a UETR again |
| Take the bank's accounts from its key files | An account whose key another host has would be missed in the same way |
| Commit to the members in a list of their own, one byte for each account | It works, with 312,500 hashes, but changes the state's root, so it needs a new protocol version in every node |
