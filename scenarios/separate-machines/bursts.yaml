# For `scenario record` on 600 nodes in three sites with default settings:
# a file of 72,000 rows, and ten times the load for 30 s.
slots: 30
load: {rate: 333, bulk_rows: 72000, bulk_slot: 5, bursts: [{slot: 20, duration_slots: 5, factor: 10}]}
expect:
  - {max_finality_during_bulk_p99_seconds: 2}
  - {from_slot: 20, to_slot: 24, max_finality_p99_seconds: 2}
