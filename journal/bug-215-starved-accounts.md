# Bug 215: a member's highest accounts were never served

Found by an independent test of the nodes (model-labelled).

**How it showed.** teal never includes the payments of a member's highest accounts under a backlog.

FORWARD-5 allowed any fixed order of senders. The order must now differ from slot to slot.

## heron

heron rotated a member's senders by one position a slot, so the script's last account waited 67 slots. Its full candidate set also always kept the lowest senders. Both now use an order that is pseudorandom in the slot. `TestBacklogServesEverySenderSoon` served 79 of 150 senders without the fix. In the script heron's account settled after 2 slots; the control passes. The cost is a second sort under a backlog.

## coot

coot had two forms of this mistake. Its builder rotated the senders, but its forwarding always started with the lowest. And a sender whose transfers were all on disk waited for the deep queues before it in the log. Senders are now shuffled in each slot for both uses, and each sender's next transfer is in memory. In `TestEverySenderIsServedUnderABacklog`, 7 of 12 senders got nothing in 20 blocks before. In the script coot's payment settled after 8 slots, against 20 or 32 before; the control passes. Cost: one transfer in memory for each waiting sender, within `--pool-transfers`.

## teal

teal always started with a member's lowest sender. The order is now pseudorandom by slot and sender. By reading, a sender without a transfer in memory could also wait while its member's share of the window stayed full; it is now loaded at the next head. Test: `TestBacklogStarvesNoSender`, seen failing with the fix taken out. The scripts and their controls pass. The high account settled after 4 slots. Cost: a sort for each selection, and more scans of the log in a backlog.
