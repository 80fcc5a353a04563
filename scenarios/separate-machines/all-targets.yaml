# For `scenario record` on 600 nodes in three sites with default settings: the steady load, three losses in a burst,
# three without one, and a file. The operator drops all packets of the last site for 62 s from slots 37, 57, 77, 97, 117 and 137.
slots: 157
load:
  rate: 333
  seed: 4
  bulk_rows: 72000
  bulk_slot: 153
  bursts:
    - {slot: 35, duration_slots: 5, factor: 10}
    - {slot: 55, duration_slots: 5, factor: 10}
    - {slot: 75, duration_slots: 5, factor: 10}
faults:
  - {slot: 36, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 56, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 76, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 96, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 116, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 136, action: partition, nodes: 70%-100%, duration_slots: 14}
expect:
  - {from_slot: 1, to_slot: 33, min_block_share: 0.99, max_finality_p99_seconds: 1, min_fast_certificate_share: 0.99}
  - {from_slot: 37, to_slot: 46, max_finality_p99_seconds: 4}
  - {from_slot: 57, to_slot: 66, max_finality_p99_seconds: 4}
  - {from_slot: 77, to_slot: 86, max_finality_p99_seconds: 4}
  - {from_slot: 97, to_slot: 106, max_finality_p99_seconds: 3}
  - {from_slot: 117, to_slot: 126, max_finality_p99_seconds: 3}
  - {from_slot: 137, to_slot: 146, max_finality_p99_seconds: 3}
  - {max_finality_during_bulk_p99_seconds: 2}
