# One client corrupts its sums in every member. Its links are banned, and no member is cut off.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 50
load: {rate: 333}
faults:
  - {slot: 8, action: forging_aggregator, nodes: coot, duration_slots: 30}
expect:
  - {min_banned_links: 1, min_block_share: 0.98, min_same_slot_finality_share: 0.95}
