# F2: fifty nodes that know only the same two boot nodes join together.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 62
load: {rate: 333}
faults:
  - {slot: 50, action: join, count: 50, boot_nodes: 2}
expect:
  - {from_slot: 50, max_join_seconds: 12, min_block_share: 1}
  - {max_banned_peers: 0, max_joiner_resyncs: 0}
