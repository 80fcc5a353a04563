# The shape of the state, the header and receipts

## Problem
The state must download in verifiable pieces at 10 million accounts, a receipt must stay at a few kilobytes, and whatever nodes do is written three times. Sizes here are computed from the encodings.

## Chunks
| Option | Cost |
|---|---|
| Each chunk with its Merkle branch | every client needs branch extraction from its own tree layout |
| Byte ranges of the SSZ state with a hash list | the hash list is not committed to by the state root, so a server must be trusted until the end |
| **A manifest with all chunk roots** | 78 kB at 10 million accounts; one hash comparison for each chunk; chunks are addressed by content, so an interrupted join reuses them under a newer anchor |

The anchor is the epoch's checkpoint, not the latest finalized block. With `slots_per_checkpoint: 1` the latter changes every slot, and no two servers would hold the same state for the length of a download.

## From a finality proof to a transfer
| Option | Healthy | After an hour's stall | In each client |
|---|---|---|---|
| A chain of headers | up to 6 kB | 115 kB | nothing |
| A list of all block roots in the state | 1 kB | 1 kB | the state grows by 168 MB a year |
| A Merkle accumulator | 1 kB | 1 kB | stored inner nodes, which a node that joined from a checkpoint lacks |
| **`recent_roots_root` in the header** | 0.4 kB | 4 kB | one more header field |

With the last, a receipt can be assembled from plain headers and one block, so the code exists once, in the bank's library, and not in three nodes. It also lets a signer check `recent_roots` against the header.

Handoffs carry the difference between two sets. A whole set of 600 groups is 43 kB, which every receipt would carry for every past change.

## Circular roots
The genesis root covers the genesis state, so the state cannot hold it. It is a parameter of the transition, and the first block writes it into `justified.root`.

## Zero and huge amounts are accepted
Refusing an amount above the total supply looked natural. But supply changes, so one node could accept what another refuses, and a refused transfer blocks every later one that names it in `previous_hash`. Anything that fits uint64 is included and gets a result.
