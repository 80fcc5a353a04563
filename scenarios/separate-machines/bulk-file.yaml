# For `scenario record` on 600 nodes in three sites with default settings:
# a file of 36,000 rows, and ten times the load for 30 s.
slots: 50
load: {rate: 333, bulk_rows: 36000, bulk_slot: 10, bursts: [{slot: 30, duration_slots: 5, factor: 10}]}
expect:
  - {from_slot: 10, to_slot: 11, max_finality_p99_seconds: 9}
  - {from_slot: 30, to_slot: 34, max_finality_p99_seconds: 9}
