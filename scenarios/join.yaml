# F2: one node of each client joins alone, and then fifty join together. No slot is missed because of them.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 62
load: {rate: 333}
faults:
  - {slot: 40, action: join, count: 1}
  - {slot: 43, action: join, count: 1}
  - {slot: 46, action: join, count: 1}
  - {slot: 50, action: join, count: 50}
expect:
  - {to_slot: 49, max_join_seconds: 3}
  - {from_slot: 50, max_join_seconds: 12}
  - {from_slot: 40, min_block_share: 1}
  - {max_banned_peers: 0, max_joiner_resyncs: 0}
