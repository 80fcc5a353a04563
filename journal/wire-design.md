# Wire design: votes, routes and the direct port

## Problem
A node and its signer may spend 120 ms of CPU a slot. Earlier measurements of gossipsub at 600 processes gave 53 to 60 ms for the base traffic, 0.3 to 1.5 ms for each small global message, and 1.1 ms for each BLS verification. Transfer signatures take another 20 ms. So every global message and every signature in a slot has to be justified. The figures in this entry are arithmetic from those measurements, made before any node ran.

## Aggregators
| Option | Global messages a slot | With 30% of nodes down |
|---|---|---|
| 3 fixed aggregators for each of 16 subnets, each signing its aggregate | 48, and 96 verifications | a subnet is lost with probability 0.027, so 35% of slots lose one, and 70% participation cannot spare any |
| Votes sent straight to 3 aggregators | 48 | the same, and a fallback needs a second mechanism |
| **Every node of the subnet, in rotating turns, speaking only to improve** | 20 when healthy, no aggregator signature | one step (250 ms) for each dead aggregator in a row |

An aggregate needs no author: it is either valid and heavier, or dropped. That also handles a dishonest aggregator, which can only be outdone. A subnet aggregate carries both values of `commit`, because a group that signs both would otherwise make two honest aggregates overlap, and overlapping BLS aggregates cannot be combined.

Known limit: "heavier" is one number, the summed stake. During a set change, faulty groups that are only in one of the two sets could make a heavier aggregate that is less useful for the other set. That can delay a certificate, not forge one.

## Subnets follow the member, not the group
The first idea was `group_id mod subnets`. But a signer fails over to its member's other nodes, which would then be in other subnets, and nodes would have to change subscriptions as signers come and go. With `member mod subnets`, a node's subnet is in its credential and all of a member's nodes can carry any of its votes.

## Routes are published just in time
A table of 600 signed records costs 0.7 s of verification at each start, needs a sync protocol, and is stale exactly when a node has failed. A route signed four slots and one slot before the proposal costs two messages a slot, names nodes that were usable a moment ago, and is absent when the proposer is.

## Transfers and signers use a plain TLS port
Forwarders connect to up to three new nodes in every slot. Over libp2p each of those would become a gossip peer, with identify, subscriptions, statuses and mesh churn. A signer as a libp2p host would cost about 24 MiB, times 600. One TLS port with the same credentials serves both.

## Clocks on the wire
The consensus rules exchange clock slots. Statuses carry milliseconds instead: a slot number is up to a slot stale when it is read, and cannot say "two slots before genesis". With negative slots the start-up fence costs a new network nothing; with slots clamped to zero it would lose slots 1 and 2.

## Healing a partition
After a long partition both sides have their full number of peers and no reason to dial. Nodes therefore dial random known addresses while their head lacks recent certificates, and drop their oldest link, which also remixes the gossip mesh.

## What 600 nodes showed about the aggregation timers
The estimate of 20 aggregates a slot was wrong. On 600 nodes in three sites (80 ms round trips, 15 nodes on each 2-core host), a node accepted 111 aggregates a slot, ignored 67 more and received 310 to 470 duplicates. The first timer was one step (250 ms), shorter than the spread of a subnet's votes, so the two or three nodes with turn 0 each published a different partial aggregate in every step, and later turns joined in before those had reached them.

A longer timer alone would have been slow with dead aggregators: killing the first 30% of the nodes kills nine consecutive turns in every subnet. So three things changed together. The first timer is four steps. Turns count only groups that voted, so dead ones cost nothing. And turn 0 publishes as soon as it has everyone who voted last time, so a long-dead group does not make every slot wait for the timer.

With the new timers, on the same hosts, a node accepted 34 aggregates a slot and ignored 6. CPU fell from about 800 to 500 ms a slot, and p99 to finality from 16.4 to 14.1 s. Those two gains are not the timers' alone: the clients had other fixes in between, and the banks' 40 nodes moved from three saturated 2-core hosts to 8-core ones. My first guess for the slow inclusion (p99 10.3 s) was forwarding. The history showed that only 1% of transfers missed the next block; the time went into importing it on those hosts.
