# For `scenario record` on 600 nodes in three sites with default settings:
# ten times the load for 30 s, three times.
slots: 30
load:
  rate: 333
  seed: 7
  bursts:
    - {slot: 3, duration_slots: 5, factor: 10}
    - {slot: 14, duration_slots: 5, factor: 10}
    - {slot: 25, duration_slots: 5, factor: 10}
expect:
  - {from_slot: 3, to_slot: 7, max_finality_p99_seconds: 2}
  - {from_slot: 14, to_slot: 18, max_finality_p99_seconds: 2}
  - {from_slot: 25, to_slot: 29, max_finality_p99_seconds: 2}
