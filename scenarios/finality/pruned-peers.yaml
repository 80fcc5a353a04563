# Ready nodes fall 200 slots behind peers that prune their history.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 1s, slots_per_epoch: 8, retain_epochs: 2}
slots: 240
load: {rate: 333}
faults:
  - {slot: 10, action: partition, nodes: "members:1", duration_slots: 200}
expect:
  - {from_slot: 228, min_ready_share: 1, min_block_share: 0.9}
  - {max_banned_peers: 0, max_banned_links: 0}
