# Choosing nodes

## Problem

A signer has up to 200 nodes for each client. It must leave a bad one within about a slot, return to its own, and spend little on a client that is entirely dead. The decisions had to be testable without sockets, so the core is a state machine: each event updates the state, and every decision is then derived again from that state. There is no separate code for "a node became usable after its offer arrived" and similar orderings.

## Break before make, or make before break

The literal rule closes the current connection and dials the next entry. When every node is syncing, as after a restart of the network, that walks away from a node that is about to be ready, and with a single entry it only reconnects. We keep the current connection and try one candidate beside it. The candidate takes over when it is better. A search then costs a handshake a slot and never a vote, so the signer can afford to search on weak evidence.

It needs that in one case. With one client dead, a stuck node of a second client never lags behind the agreed head, because it holds the agreed head back. So a node also counts as unhealthy while any other usable node has a better head. A lying node can exploit this only to cause a handshake a slot.

## Order and pace of retries

Rejected on paper: always dial the earliest entry whose back-off has expired. An entry that is alive but syncing takes a slot to judge, by when the first entries are eligible again, so later ones starve. We sweep with a cursor and insert entry 0 once a slot. The budget is a burst of 32 dials, then 8 a slot. Probes for an earlier entry, while the current one is healthy, are one a slot.

## What the tests found

- The first version returned to an earlier entry whenever it was as healthy as the current one. In most slots the current node lacks the agreed head for a few milliseconds, and in that moment a stuck node was "as healthy" and took over. Equal health now counts only with the agreed head.
- It restarted the sweep after each promotion, so it waited for the same paused node again.

The seeded random histories (forks, node failures, crashes between any two actions, lost disks, clock steps) found neither: they check offences and final recovery, and both bugs only cost time. Scripted cases with exact timing did.

We then planted 25 one-line faults in the core and the voting rule. The tests missed 8. Six were real gaps, half of them about a node that stops being usable in the middle of a proposal, and have tests now. The other two remove a check that the fence is set, which an agreed header already implies.

## Votes and routes

A vote goes to the two nodes whose offers agreed, and also to any node that offers the block later. Otherwise the signer's own node would miss the vote whenever it is the slowest of three, and a vote would be lost with a node that dies before forwarding it.

A route may be signed 8 times. A node that flaps would use them all before the slot in which forwarding nodes need one, so two are reserved for that slot.

## Duplicate detection is slow

On a four-node network we started a second copy of a signer on another node. It exited with status 3 about 20 slots after its fence. Both copies sign the same bytes within milliseconds, so one notices the other only when that one's vote wins the race through gossip. Meanwhile both signed the group's blocks, which were identical only because they were empty. Detection limits the damage and does not replace the rule of one signer for each group.

## Only the member's own nodes

We had assumed that two different clients cannot agree on a lie. One member runs all three. With one client down, its nodes claimed a better head, the search above reached two of them, and the signer voted for a forged block two slots later. `TestForeignNodesCannotObtainAVote` reproduced that before the fix. "A lying node can cause only a handshake a slot" was wrong.

| Option | Verdict |
|---|---|
| One own node in each agreement, with foreign second opinions | A foreign node can withhold offers, veto proposals, and confirm one own client's bug |
| Take the member from the node's credential | The signer has no state, so it cannot verify one after a key rotation |
| **The file lists only own nodes, and says so** | Chosen. The pinned keys are the trust; the credential's member only finds a wrong entry |

An old file cannot show whose nodes it lists, so a real network refuses it instead of guessing. Routes are now signed two slots ahead and not repeated, so none is reserved.

## Searching in an overload

"A search costs a handshake a slot" was cheap only for one signer. On a saturated machine every node lags behind some other, so all signers searched all their lists at once, and each handshake also made the node fsync and offer its head. With five lagging nodes of one client, a signer dialled 79 times in 80 slots. Completed handshakes now come from a budget while the current node is usable: four at once, which covers a member's list, and then one in eight slots. We first gave the probes of earlier entries a budget too, and five cases of the failover test failed: the signer returned to a recovered node up to eight slots late. A probe now stays connected for eight slots instead, which is as cheap and returns at once. An unusable or disconnected node is left as fast as before.
