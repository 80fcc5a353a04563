# For `scenario record` on 600 nodes in three sites with default settings. The operator drops all packets of
# the last site, which has 30% of the stake, in slots 5 to 15, 30 to 40 and 55 to 65. The target is for the median loss.
slots: 70
load:
  rate: 333
  bursts:
    - {slot: 3, duration_slots: 5, factor: 10}
    - {slot: 28, duration_slots: 5, factor: 10}
    - {slot: 53, duration_slots: 5, factor: 10}
faults:
  - {slot: 4, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 29, action: partition, nodes: 70%-100%, duration_slots: 14}
  - {slot: 54, action: partition, nodes: 70%-100%, duration_slots: 14}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 4}
  - {from_slot: 30, to_slot: 39, max_finality_p99_seconds: 4}
  - {from_slot: 55, to_slot: 64, max_finality_p99_seconds: 4}
