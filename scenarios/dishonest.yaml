# Dead and dishonest aggregators, proposers that withhold blocks or leave out one member's transfers,
# and 30% of the stake equivocating until it is convicted and removed.
network: {nodes: 60, validators: 20000, members: 40, accounts: 100000, slot_duration: 1s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 176
load: {rate: 333, unfunded_share: 0.01}
faults:
  - {slot: 6, action: silent_aggregator, nodes: 30%, duration_slots: 16}
  - {slot: 24, action: dishonest_aggregator, nodes: 30%, duration_slots: 16}
  - {slot: 42, action: censor, nodes: 30%, member: 0, duration_slots: 40}
  - {slot: 60, action: withhold_blocks, nodes: 30%, duration_slots: 20}
  - {slot: 86, action: equivocate, nodes: 30%, duration_slots: 20}
expect:
  - {max_finality_delay_slots: 16, min_convicted_share: 1, min_set_changes: 1}
  - {from_slot: 6, to_slot: 58, min_block_share: 0.95, max_finality_delay_slots: 5}
