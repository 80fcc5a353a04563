# The dashboard

## Problem

One page for up to 600 nodes, with no external assets, cheap for the nodes, and safe against the text that they send.

## Rendering

| Option | Outcome |
|---|---|
| A script that polls a JSON endpoint | Not built. It needs a type checker and a linter in CI, and a second place that escapes text |
| One page with `meta refresh` | Not built. Each reload empties the search field |
| A static frame with the search field, and an iframe that reloads | Built first, because it needs no script. Each reload lost the selection, the focus and the scroll position. One failed reload left a broken frame for good, and links in the SVG opened inside it |
| Chosen: the server renders the page, and a script fetches it again and patches the differences | About 100 lines, type-checked and linted. Text is still escaped in one place. Blocks are matched by id, so the focus stays on a block while the timeline moves |

The overview is rendered once for each poll, not for each viewer.

## Where the figures come from

- **Forks.** An event stream from every node would show each orphan, at the cost of 600 open streams. Instead, each distinct head of a poll is followed back to a known block. That downloads each block once, and misses a fork that begins and ends between two polls.
- **Root agreement.** Comparing the nodes' finalized roots directly fails with a checkpoint in every slot, because nodes are polled at different slots. Each is looked up on the ancestors of the latest finalized block instead. The head's chain would be the wrong reference: a head that was polled early can be reorganized before another node is polled, which would be a false alarm.
- **Latency** comes from the nodes' histograms ([bug 914](bug-914-dashboard-latency.md)). At first one node's `finalized_block` events were timed from the slot's start. With 16-slot epochs that gave a median of 9.1 s beside the load generator's 9.13 s, but it cannot see a transfer wait for a block.
- **Participation** now comes from the nodes ([monitoring.md](monitoring.md)). At first it came from the chain. A certificate needs a quorum, so the chain has no votes at all during a stall, when they matter most. The proposer schedule is public, so the page also counts proposed and assigned slots. In the stall test the three stopped members showed 2/5, 0/6 and 0/4, and the others no miss. In version 2 the schedule depends on the parent's state, so the current state would blame an absent group's substitute. An empty slot now counts only if a poll read its parent's state.

## Cost

600 node URLs that led to 12 real nodes, on a 32-core machine with a load average of 60, one run: 0.35 s of CPU for each poll, 110 MB resident, and a page of 84 KB served in 1 ms. It has not run against 600 separate nodes. That set-up had 12 key groups; a unit test renders 600 groups and 40 members in under 128 KiB, and a browser test polls 600 mock nodes over TLS.

## What the browser found

- A chain without transfers gave bars a height of -1. Nothing was visible; the test fails on any entry in the browser's log.
- "1 of 2 agree" read as a disagreement when the other node was only down. The counts are now agreeing, disagreeing and not compared.
- A minimum width for the timeline hid the newest slots on a narrow screen.
