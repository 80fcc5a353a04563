# For `scenario record` on 600 nodes in three sites with default settings. The operator drops all packets of
# the last site, which has 30% of the stake, in slots 5 to 15, 30 to 40 and 55 to 75.
slots: 80
load: {rate: 333}
faults:
  - {slot: 4, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 29, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 54, action: partition, nodes: 70%-100%, duration_slots: 24}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 3}
  - {from_slot: 30, to_slot: 39, max_finality_p99_seconds: 3}
  - {from_slot: 55, to_slot: 64, max_finality_p99_seconds: 3}
  - {from_slot: 65, to_slot: 74, min_block_share: 0.97, max_finality_p99_seconds: 3}
  - {from_slot: 55, to_slot: 74, min_fast_certificate_share: 0.99, min_fast_from_own_vote_share: 0.99}
