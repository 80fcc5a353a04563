# For `scenario record` on 600 nodes in three sites with default settings:
# from slot 20 to slot 70 the operator drops all packets of the site that has 30% of the stake. Adjust nodes to it.
slots: 90
load: {rate: 333}
faults:
  - {slot: 19, action: partition, nodes: "members:70%-100%", duration_slots: 53}
expect:
  - {from_slot: 30, to_slot: 68, min_block_share: 0.97, max_finality_p99_seconds: 9}
  - {from_slot: 20, to_slot: 68, min_fast_certificate_share: 0.99, min_fast_from_own_vote_share: 0.99}
  - {from_slot: 20, to_slot: 29, max_finality_p99_seconds: 210}
