# The smallest network that survives a fault finalizes every block in its slot.
network: {nodes: 4, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 30
load: {rate: 333}
expect:
  - {min_block_share: 1, min_same_slot_finality_share: 1}
