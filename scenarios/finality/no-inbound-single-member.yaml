# All nodes of one member can dial but cannot be dialled, as behind a NAT. Every other node can be dialled.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 50
load: {rate: 333}
faults:
  - {slot: 0, action: refuse_inbound, nodes: "members:1", duration_slots: 52}
expect:
  - {min_block_share: 1, min_same_slot_finality_share: 1, max_correct_missed_certificates: 0, max_banned_links: 0, max_banned_peers: 0}
