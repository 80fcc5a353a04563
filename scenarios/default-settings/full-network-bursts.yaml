# ../full-network-bursts.yaml with blocks of up to 50,000 transfers. One machine cannot import those within
# a slot on 600 nodes, and must keep finalizing.
network: {nodes: 600, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 8, retain_epochs: 2}
slots: 150
load:
  rate: 333
  bulk_rows: 30000
  bulk_slot: 6
  bursts:
    - {slot: 16, duration_slots: 100, factor: 4}
    - {slot: 122, duration_slots: 5, factor: 10}
faults:
  - {slot: 124, action: kill, nodes: 30%, duration_slots: 10}
expect:
  - {to_slot: 123, min_block_share: 0.99}
  - {from_slot: 124, min_block_share: 0.6, max_finality_delay_slots: 12}
  - {max_banned_peers: 0, max_inclusion_during_bulk_p99_seconds: 12}
