# Members with 200 nodes each.
network: {nodes: 400, validators: 20000, members: 2, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 20
load: {rate: 333}
expect:
  - {from_slot: 4, min_block_share: 1, min_same_slot_finality_share: 1, max_banned_links: 0}
